"""Admissions of a learner that is slower than the job, and by a service with a slow disk."""

import pytest
from jobs.known_issues import check_promise, mark_known_issue, parametrize_trigger
from msgspec.structs import replace
from scenarios.scripted_job import create_value, recover_job
from scenarios.test_service_messages import start_learner

from epochfence.protocol import service_messages as messages
from epochfence.protocol.records import HealProgress

LEARNER = 3
STEP_SECONDS = 0.2


class HealingJob:
    """The members save a step every STEP_SECONDS unless they are held, and one learner replays."""

    def __init__(self, replay_seconds, lag=5, sync_seconds=0.0):
        self.job = job = recover_job()
        job.kill_groups(LEARNER)
        job.wait_for_epoch()
        self._learner_step = job.next_step - 1
        for _ in range(lag):
            job.acknowledge_step(value=create_value(job.next_step))
        self._replay_seconds, self._sync_seconds = replay_seconds, sync_seconds
        start_learner(job, LEARNER, self._create_position())
        self._saved_at = self._replayed_at = job.now

    def _create_position(self):
        step = self._learner_step
        self.job.heartbeat_fields[LEARNER]["heal_progress"] = HealProgress(step)
        return messages.Position(step, create_value(step).checksums, True, self._replay_seconds)

    def advance_members(self):
        job = self.job
        is_held = job.get_messages(messages.Directive, 0)[-1].is_held
        if not is_held and job.now >= self._saved_at + STEP_SECONDS:
            job.acknowledge_step(value=create_value(job.next_step))
            job.now += self._sync_seconds
            self._saved_at = job.now

    def advance_groups(self):
        job = self.job
        if self._learner_step == job.next_step - 1:
            self.advance_members()
            self._replayed_at = job.now
            return
        if job.now >= self._replayed_at + self._replay_seconds:
            self._learner_step, self._replayed_at = self._learner_step + 1, job.now
            job.send_message(LEARNER, self._create_position())
        self.advance_members()

    def wait_for_admission(self):
        self.job.wait_until(lambda: LEARNER in self.job.epoch.groups, self.advance_groups)

    def count_holds(self):
        return sum(message.is_held for message in self.job.get_messages(messages.Directive, 0))


@pytest.mark.parametrize("replay_seconds", [0.35, 0.7])
def test_slow_learner_is_admitted_while_steps_are_saved(replay_seconds):
    cluster = HealingJob(replay_seconds)
    cluster.wait_for_admission()
    assert cluster.count_holds() > 1


@pytest.mark.parametrize("sync_seconds", [0.35, 2.5])
def test_hold_starts_after_the_sync_of_its_commit(sync_seconds):
    cluster = HealingJob(replay_seconds=0.01, sync_seconds=sync_seconds)
    cluster.wait_for_admission()
    assert cluster.count_holds() == 1


def test_learner_that_gains_on_the_job_does_not_slow_it():
    cluster = HealingJob(replay_seconds=0.09, lag=150)
    cluster.wait_for_admission()
    assert cluster.job.now > 20 and cluster.count_holds() == 1


def test_learner_that_stops_replaying_gets_no_further_holds():
    cluster = HealingJob(replay_seconds=0.7)
    job = cluster.job
    job.wait_until(cluster.count_holds, cluster.advance_groups)
    deadline = job.now + 25
    job.wait_until(lambda: job.now > deadline, cluster.advance_members)
    assert cluster.count_holds() <= 2


class SlowLinkJob(HealingJob):
    """The learner spends its time per update in the fetch, which `replay_seconds` excludes."""

    def _create_position(self):
        return replace(super()._create_position(), replay_seconds=0.01)


@pytest.mark.parametrize(("job_type", "update_seconds"), [(SlowLinkJob, 4), (HealingJob, 16)])
def test_learner_with_a_very_slow_link_or_update_gains_on_the_job(job_type, update_seconds):
    cluster = job_type(update_seconds)
    job, lags = cluster.job, []
    for deadline in (60, 120, 180):
        while job.now < deadline:
            cluster.advance_groups()
            job.run_tick()
        lags.append(job.next_step - job.heartbeat_fields[LEARNER]["heal_progress"].step)
    assert lags[2] < lags[1] < lags[0]


class BurstJob(SlowLinkJob):
    """Four updates arrive together."""

    def advance_groups(self):
        if self.job.now >= self._replayed_at + self._replay_seconds:
            self._learner_step += 3
        super().advance_groups()


def test_hold_covers_two_updates_although_several_arrive_together():
    cluster = BurstJob(replay_seconds=8)
    job, steps = cluster.job, []
    for deadline in (50, 110):
        while job.now < deadline:
            cluster.advance_groups()
            job.run_tick()
        steps.append(job.next_step)
    assert 7 <= steps[1] - steps[0] <= 10  # Each hold takes 3 s and two updates of 2 s.


@mark_known_issue("holds start only after the lag has grown, and then gain one step each")
def test_learner_behind_a_slow_link_is_admitted_or_leaves_the_job_its_speed():
    cluster = SlowLinkJob(4)
    job, steps = cluster.job, []
    for deadline in (150, 180):
        while job.now < deadline and LEARNER not in job.epoch.groups:
            cluster.advance_groups()
            job.run_tick()
        steps.append(job.next_step)
    check_promise(LEARNER in job.epoch.groups or (steps[1] - steps[0]) * STEP_SECONDS > 15, steps)


@pytest.mark.parametrize(("step_seconds", "fetch_seconds"), [(0.2, 2.5), (3.5, 4)])
def test_learner_with_a_slow_fetch_is_admitted(step_seconds, fetch_seconds, monkeypatch):
    monkeypatch.setitem(globals(), "STEP_SECONDS", step_seconds)
    cluster = SlowLinkJob(fetch_seconds)
    job = cluster.job
    while LEARNER not in job.epoch.groups:
        assert job.now < 200
        cluster.advance_groups()
        job.run_tick()


def test_status_marks_the_learner_whose_link_slows_the_job():
    cluster = SlowLinkJob(4)
    job = cluster.job
    job.wait_until(lambda: job.now > 50, cluster.advance_groups)
    assert cluster.count_holds() > 2
    assert [transfer.is_falling_behind for transfer in job.get_status().transfers] == [True]


@pytest.mark.parametrize("lag", [5, 100])
def test_stalled_job_does_not_wait_for_a_long_replay(lag):
    """The learner needs 4 s per update, and as long for the copy of a newer snapshot."""
    cluster = SlowLinkJob(4, lag=1)
    job = cluster.job
    for _ in range(lag):
        job.acknowledge_step(value=create_value(job.next_step))
    job.kill_groups(1, 2)
    cluster.advance_members = lambda: None
    deadline = job.now + 60
    while job.now < deadline and LEARNER not in job.epoch.groups:
        snapshot = job.get_messages(messages.OpenTransfer, LEARNER)[-1].transfer.snapshot
        cluster._learner_step = max(cluster._learner_step, snapshot.step - 1)
        cluster.advance_groups()
        job.run_tick()
    check_promise(LEARNER in job.epoch.groups, (cluster._learner_step, job.next_step))


@pytest.mark.parametrize(
    ("killed_groups", "shard_bytes", "abort_count"),
    [((1, 2), 1000, 1), ((1, 2), 60_000, 0), ((), 1000, 0), ((0, 1, 2), 1000, 0)],
    ids=["stalled", "large-state", "running", "no-head-holder"],
)
def test_replay_is_abandoned_only_for_a_faster_copy(killed_groups, shard_bytes, abort_count):
    cluster = SlowLinkJob(4, lag=1)
    job, cluster.advance_members = cluster.job, lambda: None
    for _ in range(100):
        job.acknowledge_step(value=create_value(job.next_step))
    job._machine.state.checkpoints.record_sizes(shard_bytes=shard_bytes, update_bytes=1000)
    job.kill_groups(*killed_groups)
    deadline = job.now + 25
    job.wait_until(lambda: job.now > deadline, cluster.advance_groups)
    assert len(job.get_messages(messages.AbortTransfers, LEARNER)) == abort_count


@pytest.mark.parametrize(("update_bytes", "abort_count"), [(1000, 1), (10, 0)])
def test_restarted_service_compares_a_copy_with_the_reported_size(update_bytes, abort_count):
    cluster = SlowLinkJob(4, lag=1)
    job, cluster.advance_members = cluster.job, lambda: None
    for _ in range(100):
        job.acknowledge_step(value=create_value(job.next_step))
    table, session = job._machine.state.checkpoints, job._machine.state.groups[0].session
    table.shard_bytes, table.update_bytes = 1000, 0  # As before a term's first acknowledgement.
    session.report = replace(session.report, update_bytes=update_bytes)
    job.kill_groups(1, 2)
    deadline = job.now + 25
    job.wait_until(lambda: job.now > deadline, cluster.advance_groups)
    assert len(job.get_messages(messages.AbortTransfers, LEARNER)) == abort_count


@parametrize_trigger("update_bytes", 1000, 0, "restarted members report no size of an update")
def test_stalled_job_copies_its_last_step_after_all_processes_restart(update_bytes):
    cluster = SlowLinkJob(4, lag=1)
    job, cluster.advance_members = cluster.job, lambda: None
    for _ in range(100):
        job.acknowledge_step(value=create_value(job.next_step))
    state = job._machine.state
    state.checkpoints.shard_bytes, state.checkpoints.update_bytes = 1000, 0
    for group in range(LEARNER):
        session = state.groups[group].session
        session.report = replace(session.report, update_bytes=update_bytes)
    job.kill_groups(1, 2)
    deadline = job.now + 25
    job.wait_until(lambda: job.now > deadline, cluster.advance_groups)
    check_promise(job.get_messages(messages.AbortTransfers, LEARNER))

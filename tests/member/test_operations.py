"""Resizes and rollbacks of real members: their disks, their programs and their batches."""

import re
import socket
import statistics
import time
from contextlib import ExitStack, closing
from dataclasses import asdict
from queue import Queue

import pytest
from jobs.job import Job
from jobs.support import wait_for_result
from jobs.trainer import Trainer, compute_gradient, compute_next_weights

from epochfence.cli.resize import resize_job
from epochfence.member.settings import load_settings
from epochfence.protocol.rank_messages import CopyStripe, EnterEpoch
from epochfence.protocol.records import Address, Schedule, StepValue, Stripe
from epochfence.protocol.service_messages import Resize, RollBackJob
from epochfence.rank.stripe_copier import StripeCopier
from epochfence.storage import DiskStore
from epochfence.storage.stripe_file import StripeFile
from epochfence.transport.client import send_command


class RollbackTrainer(Trainer):
    padding_bytes = 1 << 20

    def create_replica(self):
        return super().create_replica(on_rollback=self.handle_rollback)

    def handle_rollback(self, rollback):
        assert self.replica.job_id == rollback.job_id
        self.record_event("rollback", **asdict(rollback), **self.describe_state())

    def handle_saved(self, saved):
        fields = {**asdict(saved), **self.describe_state()}
        self.record_event("saved", job_id=self.replica.job_id, **fields)


class ForkingJob(Job):
    def list_saved_steps(self, job_id):
        own = {event.index: event for event in self.get_events("saved", job_id=job_id)}
        inherited = [
            event
            for rollback in self.get_events("rollback", job_id=job_id)[:1]
            for event in self.list_saved_steps(rollback.parent_job_id)[: rollback.step_index]
        ]
        return inherited + [own[index] for index in sorted(own)]

    def list_batches(self, job_id):
        return [b for event in self.list_saved_steps(job_id) for b in event.batch_indexes.values()]

    def check_saved_steps(self):
        """The weights of each job id equal a plain loop over its saved batches."""
        for job_id in {event.job_id for event in self.get_events("saved")}:
            weight, batches = 0.0, self.list_batches(job_id)
            assert len(set(batches)) == len(batches)
            for index, event in enumerate(self.list_saved_steps(job_id), 1):
                gradients = [compute_gradient(weight, b) for b in event.batch_indexes.values()]
                weight = compute_next_weights(weight, statistics.fmean(gradients))
                assert (event.index, event.weight) == (index, pytest.approx(weight))

    def execute_command(self, command):
        result = send_command(self.addresses, self.token, command, 60)
        assert result.is_successful, result.text
        return self.require_status()

    def roll_back(self, step, skipped=(0, 0)):
        return self.execute_command(RollBackJob(self.require_status().job_id, step, skipped))

    def list_checkpoint_files(self, group, step="*"):
        paths = self.get_members(group)[0].data_directory.glob(f"checkpoints/step-{step}-*")
        return list(filter(None, (StripeFile.load_entry(path, is_update=False) for path in paths)))


@pytest.fixture
def start_job(tmp_path):
    """Return a job and a retained step, whose checkpoint a newer one has replaced."""
    with ExitStack() as stack:

        def start(**keywords):
            options = {"checkpoint_interval": 8, "retained_checkpoints": 64}
            job = ForkingJob(tmp_path, RollbackTrainer, service_options=options, **keywords)
            stack.enter_context(job).start_all()
            job.wait_for_groups(job.all_groups)
            status = job.wait_until(lambda status: len(status.retained_checkpoints) > 2)
            return job, status.retained_checkpoints[1].step

        yield start


def test_shrunk_job_holds_its_retained_checkpoints_without_the_released_disks(start_job):
    job, step = start_job(group_count=7, min_replicas=2)
    job.execute_command(Resize(2, 2))
    job.wait_for_success(job.get_members(*range(2, 7)))
    wait_for_result(
        lambda: [entry.stripe.count for entry in job.list_checkpoint_files(0, step)] == [2],
        "the deletion of the superseded stripe",
    )
    job.roll_back(step)
    assert job.wait_for_event("rollback").state_index == step


def test_copy_of_a_stripe_continues_across_epoch_changes(start_job):
    job, _ = start_job(
        group_count=5, min_replicas=2, environment={"EPOCHFENCE_HEAL_RATE_LIMIT": "1000"}
    )
    (node,) = job.get_members(0)
    job.execute_command(Resize(3, 2))
    step = wait_for_result(lambda: job.get_commands(node, "CopyStripe"))[0]["snapshot"]["step"]

    def list_copies():
        return [e.path for e in job.list_checkpoint_files(0, step) if e.stripe.count == 3]

    paths, changed_at = wait_for_result(list_copies), time.time()
    job.execute_command(Resize(3, 3))
    wait_for_result(
        lambda: [
            c
            for c in job.get_commands(node, "CopyStripe", changed_at)
            if c["snapshot"]["step"] == step
        ]
    )
    job.wait_for_more_steps(10)
    assert list_copies() == paths
    assert all(node.is_running for node in job.get_members(3, 4))


def test_checkpoint_that_no_disk_can_read_is_repaired_later(start_job):
    job, step = start_job(group_count=2, min_replicas=1)
    paths = [job.list_checkpoint_files(group, step)[0].path for group in job.all_groups]
    content = paths[0].read_bytes()
    for path in paths:
        path.write_bytes(path.read_bytes()[:-9] + b"corrupted")
    job.restart(*job.get_members(1))
    job.wait_for_log(job.services[0], f"cannot repair the checkpoint of step {step}")
    job.wait_for_more_steps(10)
    assert step in [each.step for each in job.require_status().retained_checkpoints]
    paths[0].write_bytes(content)
    wait_for_result(lambda: not paths[1].exists())
    (entry,) = job.list_checkpoint_files(1, step)
    assert entry.verify_file(lambda: None)


def test_checkpoint_outlasts_a_restart_of_the_surplus_groups(start_job):
    job, _ = start_job(group_count=10, min_replicas=2)
    surplus = job.get_members(*range(3, 10))
    job.kill(*surplus)
    job.execute_command(Resize(3, 2))
    job.wait_for_log(job.services[0], "cannot repair the checkpoint")
    steps = {
        int(step)
        for step in re.findall(
            r"cannot repair the checkpoint of step (\d+)", job.services[0].read_log()
        )
    }
    job.start(*surplus)
    job.wait_for_success(surplus)
    assert steps <= {each.step for each in job.require_status().retained_checkpoints}


def test_shrink_is_confirmed_only_after_the_copies(start_job, monkeypatch):
    job, step = start_job(group_count=6, min_replicas=2)
    monkeypatch.setenv("EPOCHFENCE_TOKEN", job.token)
    last_step = job.require_status().saved_step
    job.wait_until(lambda status: status.retained_checkpoints[-1].step > last_step)
    # These neighbors in the stripe order hold all copies of a chunk.
    absent = job.get_members(1, 3, 4)
    job.kill(*absent)
    job.execute_command(Resize(1, 1))
    job.wait_until(lambda status: any(each.is_incomplete for each in status.retained_checkpoints))
    with pytest.raises(TimeoutError, match="keep their data directories"):
        resize_job(str(job.addresses[0]), groups=1, timeout=3)
    job.start(*absent)
    resize_job(str(job.addresses[0]), groups=1)
    assert Stripe(0, 1) in [entry.stripe for entry in job.list_checkpoint_files(0, step)]
    assert not any(each.is_incomplete for each in job.require_status().retained_checkpoints)


def test_added_group_outlasts_a_service_that_has_forgotten_the_growth(start_job):
    job, _ = start_job(group_count=3)
    job.execute_command(Resize(4, 3, is_service_command_updated=True))
    job.pause(*job.get_members(0, 1, 2))
    job.restart(job.services[0], wipe=True)
    job.start(*job.get_members(3))
    job.wait_for_log(job.services[0], "group=3 is outside 0..2")
    job.resume(*job.get_members(0, 1, 2))
    job.wait_for_groups(range(4))


def test_copy_from_an_unreachable_source_ends(tmp_path):
    replies, settings = Queue(), load_settings(quorum="127.0.0.1:0", group=0, data_dir=tmp_path)
    with (
        socket.socket() as reservation,
        closing(DiskStore(tmp_path)) as store,
        closing(StripeCopier(settings, store, "", replies.put)) as copier,
    ):
        reservation.bind(("127.0.0.1", 0))
        value, peers = StepValue(5, ("0" * 32,), ("",)), {1: Address(*reservation.getsockname())}
        epoch = EnterEpoch("job", 1, peers, Schedule(), value)
        copier.start_copy(CopyStripe(1, value.snapshot, Stripe(0, 1), {}), epoch)
        reply = replies.get(timeout=60)
    assert "no source has the manifest" in reply.error and reply.is_data_missing


@pytest.mark.parametrize("disk", ["kept", "empty", "corrupt", "truncated"])
def test_returning_group_verifies_and_repairs_its_retained_stripe(start_job, disk):
    job, step = start_job(group_count=2, min_replicas=1)
    (entry,), (node,) = job.list_checkpoint_files(1, step), job.get_members(1)
    job.remove_group(1)
    content = entry.path.read_bytes()
    changes = {"corrupt": content[:-9] + b"corrupted", "truncated": content[:-9]}
    entry.path.write_bytes(changes.get(disk, content))
    job.restart(node, wipe=disk == "empty")
    # The oldest checkpoint is requested last.
    wait_for_result(
        lambda: [c for c in job.get_commands(node, "CopyStripe") if not c["snapshot"]["step"]]
    )
    wait_for_result(lambda: len(job.list_checkpoint_files(1, step)) == 1)
    (repaired,) = job.list_checkpoint_files(1, step)
    assert repaired.path.read_bytes() == content
    assert (repaired.path == entry.path) == (disk == "kept")


def test_programs_follow_a_rollback_that_skips_batches(start_job):
    job, step = start_job()
    parent = job.wait_for_step(step + 40)
    first = 3 * step + 5
    fork = job.roll_back(step, (first, first + 20))
    job.wait_for_more_steps(10)
    for group in job.all_groups:
        job.wait_for_event("rollback", group=group)
        (event,) = job.get_events("rollback", group=group)
        assert (event.step_index, event.job_id) == (step, fork.job_id)
        assert event.parent_job_id == parent.job_id != fork.job_id
        assert len({each.pid for each in job.get_events("saved", group=group)}) == 1
    missing = set(range(first + 25)).difference(job.list_batches(fork.job_id))
    assert missing == set(range(first, first + 20))


def test_rollback_deletes_the_abandoned_checkpoints(start_job):
    job, step = start_job()
    job.wait_for_step(step + 40)
    abandoned = [entry.path for entry in job.list_checkpoint_files(0) if entry.step > step + 16]
    job.roll_back(0)
    job.set_flag("compute", *job.get_all_members())
    assert abandoned
    wait_for_result(lambda: not any(path.exists() for path in abandoned), "the deletions")


@pytest.mark.parametrize("is_killed", [False, True])
def test_group_that_missed_two_rollbacks_joins_the_new_history(start_job, is_killed):
    job, step = start_job()
    nodes = job.get_members(2)
    (job.kill if is_killed else job.pause)(*nodes)
    job.wait_for_groups([0, 1])
    job.roll_back(step)
    fork = job.roll_back(0)
    (job.start if is_killed else job.resume)(*nodes)
    job.wait_for_event("saved", group=2, job_id=fork.job_id)
    told = [event.job_id for event in job.get_events("rollback", group=2)]
    assert told == ([] if is_killed else [fork.job_id])

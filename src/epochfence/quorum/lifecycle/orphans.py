"""Releases orphans: processes that wait for others that have left on purpose.

They belong to a run that has ended, or to a group of which one rank was drained alone.
"""

import math
from collections.abc import Iterable

from epochfence.protocol.records import CommitRecord, EpochRecord
from epochfence.protocol.service_messages import Hello, LogWarning, Release
from epochfence.protocol.status import LeaveCause
from epochfence.quorum.failover import recovery
from epochfence.quorum.lifecycle import departures
from epochfence.quorum.lifecycle.runs import get_run_number, has_active_session
from epochfence.quorum.replication.checkpoints import get_head_holders
from epochfence.quorum.state import Group, JobState
from epochfence.quorum.state.departure import DeparturePhase

REVIEW_SECONDS = 0.5
RERUN_SECONDS = 20.0
"""How long an orphan waits for the processes with which it could reach the last step."""
DRAIN_LIFETIME_SECONDS = 90.0
"""A process that starts this long after the drain of a single rank is a restart of its group."""

ParkedRanks = dict[int, dict[int, Hello]]
"""Ranks that wait for their leader, by group and connection."""


def _get_final_step(group: Group) -> int:
    session = group.session
    return session.final_step if group.has_reported else session.heartbeat.final_step


def _lacks_data(group: Group) -> bool:
    progress = group.session.heartbeat.heal_progress
    return progress is not None and bool(progress.missing)


def _has_missed_final_step(
    group: Group, parked: ParkedRanks, epoch: EpochRecord, commit: CommitRecord
) -> bool:
    """Return whether the processes wait for exactly the step that a run completed without them."""
    hellos = parked.get(group.id, {}).values()
    final_steps = {hello.final_step for hello in hellos}
    has_launcher_run = any(hello.run_number == commit.run_number for hello in hellos)
    if has_active_session(group):
        assert group.session.hello is not None
        if group.session.hello.left_run_number == commit.run_number:
            return False
        final_steps.add(_get_final_step(group))
    elif not has_launcher_run and (group.id in epoch.groups or group.run.has_closed):
        return False  # Its leader, which stores `left_run_number`, may still be starting.
    return commit.is_final and not commit.is_stopped and final_steps == {commit.value.step}


def _has_rank_missed_end(hello: Hello, epoch: EpochRecord, commit: CommitRecord) -> bool:
    """Return whether a rank without a leader belongs to the run that `commit` has ended."""
    is_launcher_run = (hello.run_number, hello.final_step) == (commit.run_number, commit.value.step)
    was_member = 0 < hello.epoch_number <= epoch.number
    return commit.is_final and (was_member or (is_launcher_run and not commit.is_stopped))


def _release_processes(
    state: JobState, group: Group, parked: Iterable[int], release: Release
) -> None:
    for connection in parked:
        state.send_reply(connection, release)
    if group.session.connection is not None and has_active_session(group):
        for message in (LogWarning(release.reason), release):
            state.send_reply(group.session.connection, message, is_last=False)
        group.departure.start_leaving(state.now)
        group.release_processes()


class OrphanDetector:
    def __init__(self) -> None:
        self._process_ids: dict[tuple[int, int], int] = {}
        self._started_at: dict[int, float] = {}
        """By group, when its newest process first connected."""
        self._drains: dict[int, tuple[int, float]] = {}
        """By group, the rank that is leaving without a leader, and the time of its last Hello."""
        self._connected_at: dict[int, float] = {}
        """By group, when its leader's session began."""
        self._review_at = -math.inf

    def record_hello(self, hello: Hello, now: float) -> None:
        if self._process_ids.get((hello.group, hello.rank)) != hello.process_id:
            self._process_ids[hello.group, hello.rank] = hello.process_id
            self._started_at[hello.group] = now
            if hello.group in self._drains and self._drains[hello.group][0] == hello.rank:
                del self._drains[hello.group]
        if hello.rank == 0 and not hello.is_probe:
            self._connected_at[hello.group] = now
        if hello.is_leaving:
            self._drains[hello.group] = (hello.rank, now)

    def release_orphans(self, state: JobState, parked: ParkedRanks) -> None:
        if state.now < self._review_at:
            return
        self._review_at = state.now + REVIEW_SECONDS
        self._release_drained_groups(state, parked)
        self._release_disconnected_ranks(state, parked)
        if state.is_recovered and not state.run_end.has_run_ended(0):
            return
        epoch, commit = state.epoch, state.history.logged_commit
        if not state.is_recovered and (epoch := recovery.find_newest_epoch(state)):
            commit = recovery.find_newest_commit(state, epoch)
        if epoch is None or commit is None:
            return
        cause = f"{LeaveCause.LATE} at saved step {commit.value.step}"
        for group in self._find_late_groups(state, parked, epoch, commit):
            if has_active_session(group):
                group.record_cause(cause)
            is_late = departures.needs_last_step(state, group)
            release = Release(f"group {group.id} {cause}", commit, get_run_number(group), is_late)
            _release_processes(state, group, parked.pop(group.id, ()), release)

    def _release_disconnected_ranks(self, state: JobState, parked: ParkedRanks) -> None:
        """Release the ranks that had no link to their leader when it was drained and exited."""
        for group in (g for g in state.groups if g.departure.phase is DeparturePhase.FINISHED):
            was_drained = group.removal_cause is LeaveCause.DRAIN or group.run.has_requested_drain
            ranks = parked.get(group.id, {}) if was_drained else {}
            for connection, hello in list(ranks.items()):
                # A new process may reuse the address, but has been in no epoch.
                if hello.epoch_number and hello.address in group.session.addresses:
                    del ranks[connection]
                    text, is_drain = (
                        f"group {group.id} {LeaveCause.DRAIN}",
                        group.id < state.group_limit,
                    )
                    state.send_reply(connection, Release(text, is_drain=is_drain))

    def _release_drained_groups(self, state: JobState, parked: ParkedRanks) -> None:
        for group_id, (rank, drained_at) in list(self._drains.items()):
            group = state.groups[group_id]
            idle_seconds = state.now - max(drained_at, self._started_at[group_id])
            if self._started_at[group_id] - drained_at > DRAIN_LIFETIME_SECONDS:
                del self._drains[group_id]
            elif idle_seconds > RERUN_SECONDS and not group.has_reported:
                if has_active_session(group):
                    group.record_cause(LeaveCause.DRAIN)
                    group.departure.request_drain()
                release = Release(
                    f"group {group_id} {LeaveCause.DRAIN}, since its rank {rank} has left"
                )
                _release_processes(state, group, parked.pop(group_id, ()), release)

    def _find_late_groups(
        self, state: JobState, parked: ParkedRanks, epoch: EpochRecord, commit: CommitRecord
    ) -> list[Group]:
        """Return the groups whose run has ended, and that cannot obtain its last step.

        A saved step needs no proof, and the groups that could give one have exited.
        """
        waiting = [
            group for group in state.groups if has_active_session(group) or parked.get(group.id)
        ]
        idle_seconds = state.now - max(self._started_at.values(), default=state.now)
        are_all_late = idle_seconds > RERUN_SECONDS and all(
            _has_missed_final_step(group, parked, epoch, commit) for group in waiting
        )
        has_source = state.is_recovered and bool(get_head_holders(state))

        def is_late(group: Group) -> bool:
            if state.is_recovered and group.is_learner and not _lacks_data(group):
                return False  # It heals, and leaves by itself.
            if has_source and state.run_end.has_ended and group.id in state.readers.expected_groups:
                return False  # The closing groups still wait for its launcher's other ranks.
            since = max(self._started_at[group.id], self._connected_at.get(group.id, -math.inf))
            if state.now - since < RERUN_SECONDS or state.is_at_head(group):
                return False
            if are_all_late:
                return True
            if has_active_session(group):
                number = get_run_number(group)
                return number is not None and number < commit.run_number + commit.is_final
            hellos = parked[group.id].values()
            return not has_source and all(_has_rank_missed_end(h, epoch, commit) for h in hellos)

        return [group for group in waiting if not group.is_member and is_late(group)]

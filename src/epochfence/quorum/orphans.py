"""Releases orphans: processes that wait for others that have left on purpose.

They belong to a run that has ended, or to a group of which one rank was drained alone. The first
processes of a new run look the same, so a release needs a period in which no process starts.
"""

import math
from collections.abc import Iterable

from epochfence.protocol.discovery import CONNECT_TIMEOUT_SECONDS
from epochfence.protocol.records import CommitRecord
from epochfence.protocol.service_messages import Hello, LogWarning, Release
from epochfence.protocol.status import DRAIN_CAUSE
from epochfence.quorum import recovery
from epochfence.quorum.state import Group, JobState

REVIEW_SECONDS = 0.5
RERUN_SECONDS = 20.0
STOPPED_RERUN_SECONDS = CONNECT_TIMEOUT_SECONDS
"""Longer, since the released processes would have steps to compute in a new run."""
DRAIN_LIFETIME_SECONDS = 90.0
"""For how long the drain of a single rank applies to the rest of its group."""

ParkedRanks = dict[int, dict[int, Hello]]
"""Ranks that wait for their leader, by group and connection."""


def _is_waiting(group: Group) -> bool:
    has_ended = group.has_reported and group.departure.has_ended
    return group.session.connection is not None and not has_ended


def _get_final_step(group: Group) -> int:
    session = group.session
    return session.final_step if group.has_reported else session.heartbeat.final_step


def _lacks_data(group: Group) -> bool:
    progress = group.session.heartbeat.heal_progress
    return progress is not None and bool(progress.missing)


def _release_processes(
    state: JobState, group: Group, parked: Iterable[int], release: Release
) -> None:
    for connection in parked:
        state.send_reply(connection, release)
    if group.session.connection is not None and _is_waiting(group):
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
        self._rerun_step: int | None = None
        """A new process knows that a run ended on this step, so it belongs to a later run."""
        self._review_at = -math.inf

    def record_hello(self, hello: Hello, now: float) -> None:
        if self._process_ids.get((hello.group, hello.rank)) != hello.process_id:
            self._process_ids[hello.group, hello.rank] = hello.process_id
            self._started_at[hello.group] = now
            if hello.group in self._drains and self._drains[hello.group][0] == hello.rank:
                del self._drains[hello.group]
        if hello.previous_run_step is not None:
            self._rerun_step = max(hello.previous_run_step, self._rerun_step or 0)
        if hello.is_leaving:
            self._drains[hello.group] = (hello.rank, now)

    def release_orphans(self, state: JobState, parked: ParkedRanks) -> None:
        if state.now < self._review_at:
            return
        self._review_at = state.now + REVIEW_SECONDS
        self._release_drained_groups(state, parked)
        if commit := self._find_end_of_run(state, parked):
            cause = f"arrived after the job had finished at saved step {commit.value.step}"
            for group in state.groups:
                if _is_waiting(group):
                    group.record_cause(cause)
                release = Release(f"group {group.id} {cause}", commit)
                _release_processes(state, group, parked.pop(group.id, ()), release)

    def _release_drained_groups(self, state: JobState, parked: ParkedRanks) -> None:
        for group_id, (rank, drained_at) in list(self._drains.items()):
            group = state.groups[group_id]
            idle_seconds = state.now - max(drained_at, self._started_at[group_id])
            if state.now - drained_at > DRAIN_LIFETIME_SECONDS:
                del self._drains[group_id]
            elif idle_seconds > RERUN_SECONDS and not group.has_reported:
                if _is_waiting(group):
                    group.record_cause(DRAIN_CAUSE)
                    group.departure.request_drain()
                release = Release(f"group {group_id} {DRAIN_CAUSE}, since its rank {rank} has left")
                _release_processes(state, group, parked.pop(group_id, ()), release)

    def _find_end_of_run(self, state: JobState, parked: ParkedRanks) -> CommitRecord | None:
        """Return the last commit of a run to which all waiting processes belong.

        A saved step needs no proof, and the groups that could give one have exited.
        """
        idle_seconds = state.now - max(self._started_at.values(), default=state.now)
        if idle_seconds < RERUN_SECONDS:
            return None
        commit = state.commit
        if not state.is_recovered and (epoch := recovery.find_newest_epoch(state)):
            commit = recovery.find_newest_commit(state, epoch)
        if commit is None or not commit.is_final:
            return None
        groups, step = list(filter(_is_waiting, state.groups)), commit.value.step
        reported_groups = [group for group in groups if group.has_reported and state.is_recovered]
        final_steps = [hello.final_step for ranks in parked.values() for hello in ranks.values()]
        final_steps += map(_get_final_step, groups)
        # Such groups heal to the last step and leave by themselves, or start a new run.
        if len(reported_groups) >= state.settings.min_replicas or any(
            0 <= group.session.final_step <= step and not _lacks_data(group)
            for group in reported_groups
        ):
            return None
        if all(0 <= final_step <= step for final_step in final_steps):
            return commit
        has_missed_stop = commit.is_stopped and self._rerun_step != step
        return commit if has_missed_stop and idle_seconds > STOPPED_RERUN_SECONDS else None

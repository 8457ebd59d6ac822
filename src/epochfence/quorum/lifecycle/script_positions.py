"""The positions that scripts report. They are not stored."""

import time

from epochfence.protocol.records import Address
from epochfence.protocol.schedule import get_batch_indexes
from epochfence.protocol.script_positions import (
    POSITION_TIMEOUT_SECONDS,
    ReportScriptPosition,
    ScriptPeers,
)
from epochfence.quorum.state.job import JobState


class ScriptPositions:
    def __init__(self) -> None:
        self._reports: dict[int, tuple[ReportScriptPosition, float]] = {}
        """By connection id, with the time of receipt."""

    def remove_report(self, connection_id: int) -> None:
        self._reports.pop(connection_id, None)

    def handle_report(
        self,
        connection_id: int,
        report: ReportScriptPosition,
        state: JobState,
        services: tuple[Address, ...],
    ) -> ScriptPeers:
        now = time.monotonic()
        self._reports[connection_id] = report, now
        if not report.is_waiting:
            return ScriptPeers(services=services)
        reached, behind = list[int](), list[int]()
        for peer, received_at in self._reports.values():
            if now - received_at < POSITION_TIMEOUT_SECONDS:
                has_reached = peer.job_id == report.job_id and peer.position >= report.position
                (reached if has_reached else behind).append(peer.group)
        if not (state.epoch and state.is_recovered):
            return ScriptPeers(reached=tuple(reached), behind=tuple(behind), services=services)
        members = {group.id for group in state.get_members()}
        step_index = report.position[0]
        # A removed group waits only if the members can reach its position without it.
        may_wait = report.group in members or (
            step_index == state.saved_step and len(members) >= state.settings.min_replicas
        )
        is_current = report.job_id == state.epoch.job.full_id and step_index >= state.saved_step
        is_outdated = not (may_wait and is_current)
        batch_indexes = get_batch_indexes(state.schedule, max(1, state.saved_step + 1))
        contributors = tuple(batch_indexes.keys() & members)
        awaited = (state.groups[group] for group in set(contributors).difference(reached))
        # Another group can become the main process, but none repeats the code before a barrier.
        is_main_check, settings = report.position[2] > 0, state.settings
        timeout = settings.heartbeat_timeout if is_main_check else settings.progress_timeout
        if not is_outdated and any(state.get_silence(group) > timeout for group in awaited):
            state.suspicion.record_blocked_barrier(state.now)
        return ScriptPeers(is_outdated, contributors, tuple(reached), tuple(behind), services)

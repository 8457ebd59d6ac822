"""The positions that scripts report. They affect no decision of the service, and are not stored."""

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
        is_outdated = (
            report.job_id != state.epoch.job.full_id
            or report.position[0] < state.saved_step
            or report.group not in state.epoch.groups
        )
        batch_indexes = get_batch_indexes(state.schedule, max(1, state.saved_step + 1))
        running = {
            group.id for group in state.groups if group.is_member and state.is_responsive(group)
        }
        contributors = tuple(batch_indexes.keys() & (running | {report.group}))
        return ScriptPeers(is_outdated, contributors, tuple(reached), tuple(behind), services)

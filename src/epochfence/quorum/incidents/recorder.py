"""Connects the incident history to the server: its timer, its file and the other services."""

import asyncio
import logging
import secrets
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from epochfence.errors import RefusedError
from epochfence.protocol.incidents import (
    GetIncidents,
    IncidentChanges,
    IncidentRecord,
    TrainingClock,
)
from epochfence.protocol.records import Address
from epochfence.protocol.status import Status
from epochfence.quorum.effects import IncidentEvent
from epochfence.quorum.incidents.file import IncidentFile
from epochfence.quorum.incidents.history import IncidentHistory
from epochfence.quorum.incidents.refusals import RefusalTable
from epochfence.quorum.incidents.tracker import IncidentTracker
from epochfence.quorum.state import JobState
from epochfence.transport.connection import request_answer
from epochfence.transport.credentials import Token
from epochfence.transport.handshake import Channel
from epochfence.transport.sockets import connect_async

logger = logging.getLogger(__name__)
OBSERVE_SECONDS = 0.5
WRITE_DELAY_SECONDS = 0.05
"""After an event. The usual epoch change has then ended, so the sync does not delay it."""
COPY_TIMEOUT_SECONDS = 10.0


def _shift_mark(record: IncidentRecord, seconds: float) -> IncidentRecord:
    if isinstance(record, TrainingClock) and (mark := record.mark):
        return replace(record, mark=replace(mark, time=mark.time + seconds))
    return record


class IncidentRecorder:
    def __init__(self, directory: Path, get_state: Callable[[], JobState | None]) -> None:
        """`get_state` returns None on a standby. Raises StorageError."""
        self._get_state = get_state
        self._file = IncidentFile(directory)
        self._history = IncidentHistory(self._file.read_records())
        self._written_sequence = self._history.sequence
        self._write_error: str | None = None
        self._recorder_id = secrets.randbits(62)
        self._clock_offset = time.time() - time.monotonic()
        self._tracker = IncidentTracker(self._history, self._recorder_id, self._clock_offset)
        self._refusals = RefusalTable()
        self._cursors: dict[Address, tuple[int, int]] = {}
        self._copies: dict[Address, asyncio.Task[None]] = {}
        self._changed = asyncio.Event()

    def _get_time(self) -> float:
        return time.monotonic() + self._clock_offset

    def record_event(self, event: IncidentEvent) -> None:
        state, now = self._get_state(), self._get_time()
        is_new = event.kind != "refusal" or self._refusals.record_refusal(state, event, now)
        if state and is_new:
            self._tracker.record_event(state, event)
            self._changed.set()

    def follow_effects(self) -> None:
        """Call this after each batch of effects. It does nothing in a steady job."""
        state = self._get_state()
        if state is None:
            return
        times = state.history.commit_times
        has_saved_step = bool(self._tracker.open_incidents and times) and times[-1] == state.now
        if has_saved_step or state.now == state.recovery.completed_at:
            self._tracker.observe_state(state)
            self._changed.set()

    def extend_status(self, status: Status) -> Status:
        roster = self._history.roster
        groups = (
            self._refusals.explain_absence(group, roster, status.has_run_ended)
            for group in status.group_details
        )
        return replace(
            status,
            group_details=tuple(groups),
            refusals=self._refusals.list_refusals(),
            incidents=self._history.get_summary(self._get_time()),
        )

    def list_changes(self, request: GetIncidents) -> IncidentChanges:
        recorder_id, sequence = request.cursor
        records = self._history.list_changes(sequence if recorder_id == self._recorder_id else 0)
        cursor = (self._recorder_id, self._history.sequence)
        return IncidentChanges(tuple(records), cursor, self._get_time())

    def start_copy(self, address: Address, token: Token) -> None:
        """Merge the changes of the service at `address`, unless such a copy is running."""
        if address not in self._copies:
            self._copies[address] = task = asyncio.create_task(self._copy_changes(address, token))
            task.add_done_callback(lambda _: self._copies.pop(address))

    async def _copy_changes(self, address: Address, token: Token) -> None:
        answer, request = None, GetIncidents(self._cursors.get(address, (0, 0)))
        with suppress(OSError, RefusedError):
            async with asyncio.timeout(COPY_TIMEOUT_SECONDS):
                connected = await connect_async(address, Channel.SERVICE, token)
                requested_at = self._get_time()
                answer = await request_answer(connected, request)
        if not isinstance(answer, IncidentChanges):
            return
        self._cursors[address] = answer.cursor
        # The smallest correction that puts the answer between the request and its receipt.
        skew = min(max(answer.sent_at, requested_at), self._get_time()) - answer.sent_at
        for record in answer.records:
            self._history.merge_record(_shift_mark(record, skew))

    def _observe_state(self) -> None:
        if state := self._get_state():
            self._tracker.update_roster(state)
        self._refusals.remove_obsolete(state, self._get_time())
        self._tracker.observe_state(state)
        self._history.evict_oldest()

    async def _write_changes(self, executor: ThreadPoolExecutor) -> None:
        file, sequence = self._file, self._history.sequence
        if sequence == self._written_sequence:
            return
        write = file.replace_records if file.needs_rewrite else file.append_records
        records = self._history.list_changes(0 if file.needs_rewrite else self._written_sequence)
        # The next process measures its outage from the mark, with a clock that may have jumped.
        jump_seconds = round(time.time() - self._get_time(), 1)
        records = [_shift_mark(record, jump_seconds) for record in records]
        try:
            await asyncio.wrap_future(executor.submit(write, records))
        except OSError as error:
            if str(error) != self._write_error:
                logger.warning("cannot write %s; retrying: %s", file.path, error)
            self._write_error = str(error)
        else:
            self._written_sequence, self._write_error = sequence, None

    async def record_forever(self) -> None:
        """Write the last changes when it is cancelled."""
        with ThreadPoolExecutor(1, "incident-writer") as executor:
            try:
                while True:
                    self._changed.clear()
                    self._observe_state()
                    await self._write_changes(executor)
                    with suppress(TimeoutError):
                        async with asyncio.timeout(OBSERVE_SECONDS):
                            await self._changed.wait()
                        await asyncio.sleep(WRITE_DELAY_SECONDS)
            except asyncio.CancelledError:
                for task in self._copies.values():
                    task.cancel()
                await asyncio.wrap_future(executor.submit(lambda: None))  # Ends a running write.
                self._observe_state()
                await self._write_changes(executor)
                raise

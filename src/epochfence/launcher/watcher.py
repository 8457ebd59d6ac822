"""Subscribes to the part of the job's status that concerns the launcher's groups."""

import asyncio
import logging
import math
import random
import socket
import time
from collections.abc import Iterable, Sequence
from contextlib import closing, suppress
from pathlib import Path

from msgspec.structs import replace

from epochfence.errors import RefusedError, WrongPortError
from epochfence.group.dialer import get_refusal_timeout
from epochfence.launcher.backoff import QUEUE_TIMEOUT_SECONDS
from epochfence.launcher.locator import ServiceLocator
from epochfence.launcher.runs import RunTracker, count_left_runs
from epochfence.launcher.shutdown import is_storing_last_step
from epochfence.protocol.member_settings import get_default_directory
from epochfence.protocol.records import Address, get_lineage_id, parse_address
from epochfence.protocol.service_messages import FromService, ToService
from epochfence.protocol.status import (
    UNRESPONSIVE_STATES,
    GroupState,
    LastStepStatus,
    LauncherStatus,
    PeerPrograms,
    ProgramReport,
    Subscribe,
    get_refresh_seconds,
)
from epochfence.transport.connection import Connection, request_answer
from epochfence.transport.credentials import Credentials
from epochfence.transport.handshake import Channel

logger = logging.getLogger(__name__)
RETRY_SECONDS = 0.25
REQUEST_TIMEOUT_SECONDS = 2.0
WARNING_SECONDS = 10.0
ANSWER_INTERVAL_SECONDS = 5.0
RECORD_READ_TIMEOUT_SECONDS = 10.0
LOCATE_SECONDS_PER_GROUP = 0.02
"""In a stall, launchers look for another service at this interval, or else with each status."""
LOCATES_PER_SECOND = 400


def _get_refresh_seconds(status: LauncherStatus) -> float:
    return get_refresh_seconds(status.group_count, status.launcher_count)


class StatusWatcher:
    def __init__(self, quorum: Sequence[Address], credentials: Credentials) -> None:
        self.locator, self.credentials = ServiceLocator(quorum, credentials), credentials
        self.status: LauncherStatus | None = None
        """The last status. It is kept while the service is unreachable."""
        self.saved_step = 0
        """The last one that a service reported. A recovering service reports none."""
        self.last_step: LastStepStatus | None = None
        """That of the status from which `saved_step` is."""
        self.has_saved_step = False
        self.is_resuming = False
        """The job has a history, but no service has reported its last step since a recovery."""
        self.requested_at = -math.inf
        self._groups: tuple[int, ...] = ()
        self._connection: Connection[FromService] | None = None
        self._refusal, self._refusal_deadline = "", math.inf
        self._standby_status: LauncherStatus | None = None
        self._may_be_relocated = False
        """The aggregator may have followed a takeover, of which `locator.address` knows nothing."""
        self.run = RunTracker()
        self._programs = ProgramReport()
        self.peers = PeerPrograms()
        self._owes_answer, self._answered_at = False, -math.inf

    @property
    def quorum(self) -> tuple[Address, ...]:
        """The configured addresses, and those of the standbys."""
        return self.locator.known.get_addresses()

    @property
    def refresh_seconds(self) -> float:
        return _get_refresh_seconds(self.status) if self.status else get_refresh_seconds(0)

    @property
    def is_job_stalled(self) -> bool:
        """Whether the last status shows a stall, or no service has sent one recently."""
        age = time.monotonic() - self.requested_at
        is_recent = age < self.refresh_seconds + REQUEST_TIMEOUT_SECONDS
        return not (self.status and is_recent) or self.status.stall_kind is not None

    @property
    def is_job_finished(self) -> bool:
        """Whether the end of this launcher's run is recorded."""
        return self.run.has_ended

    def has_group_left(self, group: int) -> bool:
        """Return whether `group` has closed its Replica, or was drained but not by a launcher."""
        is_drained = self.status is not None and group in self.status.drained_groups
        is_evicted = self.status is not None and group in self.status.stopping_groups
        has_left = is_drained or self.get_group_state(group) in ("draining", "finished")
        return has_left and not is_evicted

    async def count_left_runs(self, directory: Path | None, defaults: dict[int, int | None]) -> int:
        """Call `runs.count_left_runs` for this job. Return 0 if the disk hangs."""
        if self.status and (job_id := self.status.job_id):
            root = directory or get_default_directory(self.quorum)
            lineage_id = get_lineage_id(job_id)
            with suppress(TimeoutError):
                async with asyncio.timeout(RECORD_READ_TIMEOUT_SECONDS):
                    return await asyncio.to_thread(count_left_runs, root, lineage_id, defaults)
        return 0

    def is_surplus(self, group: int) -> bool:
        """Return whether `group` is outside the recorded and the requested configuration."""
        return (
            self.status is not None and self.status.has_epoch and group >= self.status.group_limit
        )

    @property
    def has_recent_status(self) -> bool:
        age = time.monotonic() - self.requested_at
        return age < 3 * self.refresh_seconds + REQUEST_TIMEOUT_SECONDS

    def get_recent_last_step(self) -> LastStepStatus | None:
        return self.status.last_step if self.status and self.has_recent_status else None

    def is_storing(self) -> bool:
        """Return whether a recent status says that the leaving groups store the last step."""
        if self.status is None or not self.has_recent_status:
            return False
        return is_storing_last_step(self.status.last_step, is_uploading=self.status.is_uploading)

    def get_all_states(self) -> frozenset[GroupState]:
        return self.status.all_states if self.status else frozenset()

    def get_group_state(self, group: int) -> GroupState:
        return self.status.group_states.get(group, "absent") if self.status else "absent"

    def watch_groups(self, groups: Iterable[int]) -> None:
        self._groups = tuple(sorted(set(groups)))
        self._send_subscription()

    def report_programs(self, programs: ProgramReport) -> None:
        if programs != self._programs:
            self._programs = programs
            self._send_subscription()

    def _send_subscription(self) -> None:
        self.send_message(Subscribe(self._groups, self._programs))

    def _answer_status(self, status: LauncherStatus, now: float) -> None:
        """Show the service that this launcher runs, although one of its groups does not respond."""
        self._owes_answer |= not UNRESPONSIVE_STATES.isdisjoint(status.group_states.values())
        if self._owes_answer and now >= self._answered_at + ANSWER_INTERVAL_SECONDS:
            self._owes_answer, self._answered_at = False, now
            self._send_subscription()

    def send_message(self, message: ToService) -> None:
        """Send on the subscription's connection, if it is open."""
        if self._connection is not None:
            self._connection.send_message(message)

    async def connect_service(self, address: Address) -> socket.socket:
        return await self.locator.backoff.connect_service(
            address, Channel.SERVICE, self.credentials
        )

    async def send_command(self, command: ToService, timeout: float | None) -> FromService | None:
        """Return the answer of the service that was last located. Raises RefusedError."""
        if self._may_be_relocated:
            self._may_be_relocated = False
            await self.locator.locate_service()
        if address := self.locator.address:
            try:
                async with asyncio.timeout(timeout):
                    connected = await self.connect_service(address)
                    return await request_answer(connected, command)
            except OSError as error:
                if isinstance(error, WrongPortError) and self.status is None:
                    await self.locator.check_ports()
        return None

    async def refresh_status(self) -> None:
        address, status = self.locator.address, await self._request_status()
        if status is None or status.stall_kind:
            await self._request_other_status(address)

    async def _request_other_status(
        self, address: Address | None, *, is_skipped: bool = False
    ) -> None:
        await self.locator.locate_service(address if is_skipped else None)
        if self.locator.address != address:
            await self._request_status()

    async def _wait_in_queue(self) -> None:
        """Like `refresh_status`, but it keeps a request that an overloaded service may answer."""
        address, requested_at = self.locator.address, self.requested_at
        request = asyncio.create_task(self._request_status(QUEUE_TIMEOUT_SECONDS))
        try:
            if (await asyncio.wait([request], timeout=REQUEST_TIMEOUT_SECONDS))[0]:
                if (status := request.result()) is None or status.stall_kind:
                    await self._request_other_status(address)
                return
            await self._request_other_status(address, is_skipped=True)
            is_needed = self.requested_at == requested_at and self.locator.backoff.may_be_large_job
            if is_needed and self.status is None:
                self._log_wait()
            if (is_needed or request.done()) and await request:
                self.locator.address = address
        finally:
            request.cancel()

    def _log_wait(self) -> None:
        logger.warning("waiting for the quorum service at %s", ",".join(map(str, self.quorum)))

    async def _request_status(self, timeout: float | None = None) -> LauncherStatus | None:
        requested_at, backoff = time.monotonic(), self.locator.backoff
        # With thousands of launchers, a short timeout would waste each completed handshake.
        may_be_large = backoff.may_be_large_job
        timeout = timeout or REQUEST_TIMEOUT_SECONDS + may_be_large * backoff.get_delay_limit()
        try:
            answer = await self.send_command(Subscribe(self._groups), timeout)
        except RefusedError as error:
            if self.status is None:
                has_stored_job = self.credentials.find_job_id() is not None
                timeout = get_refusal_timeout(error, has_stored_job=has_stored_job)
                self._refusal_deadline = min(self._refusal_deadline, requested_at + timeout)
                if not self.locator.has_alternative or requested_at > self._refusal_deadline:
                    raise
            # The address has a service of another job, or with a wrong token. Members wait, too.
            if str(error) != self._refusal:
                logger.warning("waiting for the job's quorum service: %s", error)
            self._refusal = str(error)
            return None
        if not isinstance(answer, LauncherStatus):
            if may_be_large and (seconds := time.monotonic() - requested_at) >= timeout:
                backoff.record_attempt(seconds, is_successful=False)
            return None
        self._record_status(answer, requested_at)
        return answer

    def _keep_drains(self, answer: LauncherStatus) -> LauncherStatus:
        """A new term knows no confirmed drain, which holds until its group connects again."""
        kept = {
            group
            for group in (self.status.drained_groups if self.status else ())
            if answer.group_states.get(group) in ("absent", "silent")
            and group not in answer.stopping_groups
        }
        signalled = kept.intersection(self.status.signalled_groups if self.status else ())
        return replace(
            answer,
            drained_groups=tuple(kept.union(answer.drained_groups)),
            signalled_groups=tuple(signalled.union(answer.signalled_groups)),
        )

    def _record_status(self, answer: LauncherStatus, requested_at: float) -> None:
        self.locator.known.learn_addresses(map(parse_address, answer.standbys))
        self.locator.set_aggregator(answer.aggregator)
        if answer.stall_kind == "standby":
            # Groups must start in order to vote. A standby that knows no job reports one group.
            if self.status is None and (answer.job_id or answer.group_count > 1):
                self._standby_status = answer
                self.locator.backoff.set_refresh_seconds(_get_refresh_seconds(answer))
        elif requested_at > self.requested_at:
            if answer.standbys != (self.status.standbys if self.status else ()):
                logger.info(
                    "standbys of the quorum service: %s", ", ".join(answer.standbys) or "none"
                )
            self.status, self.requested_at = self._keep_drains(answer), requested_at
            self.locator.backoff.set_refresh_seconds(self.refresh_seconds)
            self.locator.record_active_status(is_stalled=answer.stall_kind is not None)
            self.is_resuming |= answer.is_resuming
            if answer.saved_step is not None:
                self.saved_step, self.is_resuming = answer.saved_step, False
                self.last_step, self.has_saved_step = answer.last_step, True
            if answer.job_id and answer.has_epoch:
                self.credentials.learn_job_id(get_lineage_id(answer.job_id))
            self.run.record_status(answer)

    async def wait_for_status(self) -> LauncherStatus:
        warn_at = time.monotonic() + REQUEST_TIMEOUT_SECONDS
        while True:
            may_be_large = self.locator.backoff.may_be_large_job
            await (self._wait_in_queue() if may_be_large else self.refresh_status())
            if self.status:
                return self.status
            if time.monotonic() > warn_at:
                warn_at += WARNING_SECONDS
                self._log_wait()
                self.status = self._standby_status
            await asyncio.sleep(RETRY_SECONDS)
            await self.locator.backoff.wait_for_retry()

    def _get_locate_time(self) -> float:
        group_count = self.status.group_count if self.status else 0
        launcher_count = self.status.launcher_count if self.status else 0
        seconds = max(LOCATE_SECONDS_PER_GROUP * group_count, launcher_count / LOCATES_PER_SECOND)
        return time.monotonic() + max(self.refresh_seconds, seconds)

    def _may_be_superseded(self, status: LauncherStatus) -> bool:
        """An aggregator's host and this launcher's groups look for a working service themselves."""
        is_absent = not {"absent", "silent"}.isdisjoint(status.group_states.values())
        return status.stall_kind is not None and (is_absent or status.aggregator is None)

    async def _receive_statuses(self) -> None:
        """Return when the connection closes or another service is active. Raises OSError."""
        messages: asyncio.Queue[FromService | None] = asyncio.Queue()
        connection: Connection[FromService] = Connection(
            FromService, messages.put_nowait, lambda: messages.put_nowait(None)
        )
        address, aggregator = self.locator.address, self.locator.aggregator
        connected = await self.locator.connect_stream(Channel.SERVICE, self.credentials)
        await connection.attach_socket(connected)
        self._may_be_relocated |= aggregator is not None
        self._connection, locate_at = connection, self._get_locate_time()
        with closing(connection):
            self._send_subscription()
            while self.locator.address == address:
                async with asyncio.timeout(self.refresh_seconds + REQUEST_TIMEOUT_SECONDS):
                    status = await messages.get()
                if not isinstance(status, LauncherStatus):
                    return
                self.peers = status.peers  # Only a subscription with a ProgramReport has them.
                self.run.record_peer_run(status.peers.run_number)
                self._record_status(status, now := time.monotonic())
                self._answer_status(status, now)
                if self._may_be_superseded(status) and now >= locate_at:
                    locate_at = self._get_locate_time()
                    await self.locator.locate_service()

    async def watch_status(self) -> None:
        is_request_due = True
        while True:
            # A request reports a refusal and finds another service, but costs a handshake.
            if is_request_due and not self.locator.aggregator:
                await self.wait_for_status()
            requested_at, is_silent = self.requested_at, False
            try:
                if self.locator.address:
                    await self._receive_statuses()
            except (OSError, RefusedError) as error:
                is_silent = isinstance(error, TimeoutError)
            has_status = self.requested_at != requested_at
            self.locator.record_subscription_end(has_status=has_status, is_silent=is_silent)
            is_request_due = self.requested_at == requested_at or len(self.quorum) > 1
            # The members of a large job reconnect to a restarted service first.
            await asyncio.sleep(random.uniform(RETRY_SECONDS, self.refresh_seconds))
            await self.locator.backoff.wait_for_retry()

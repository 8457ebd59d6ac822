"""Runs the members and the standby that the pool assigns to this machine."""

import asyncio
import dataclasses
import logging
import math
import secrets
import socket
import time
from contextlib import closing, suppress

from msgspec.structs import replace

from epochfence.errors import RefusedError, StorageError
from epochfence.group.dialer import LocalHostFinder
from epochfence.launcher.group import CHECK_SECONDS, GroupSupervisor
from epochfence.launcher.job import Launcher
from epochfence.launcher.placement import Assignment
from epochfence.launcher.pool.connection import PoolConnection
from epochfence.launcher.pool.disk import MachineDisk, Member
from epochfence.launcher.pool.health import run_health_check
from epochfence.launcher.pool.invitations import Invitations, merge_hosts
from epochfence.launcher.pool.selection import PoolSelection
from epochfence.launcher.service import create_export_directory
from epochfence.launcher.settings import LauncherSettings, PoolSettings
from epochfence.launcher.standby import StandbySupervisor
from epochfence.launcher.tasks import cancel_task, cancel_tasks
from epochfence.launcher.voter import GroupVoter
from epochfence.pool.agent import apply_assignment, is_assignment_stale
from epochfence.pool.machine import COLD_START_SECONDS
from epochfence.protocol.member_settings import get_rank_directory
from epochfence.protocol.pool import (
    AssignMachine,
    MachineRecord,
    MachineReport,
    PoolShape,
    ProgramPhase,
)
from epochfence.protocol.records import Address

logger = logging.getLogger(__name__)

CLEANUP_INTERVAL_SECONDS = 30.0
WRITE_RETRY_SECONDS = 5.0


class PoolLauncher(Launcher):
    """Until the launcher exits, only `_follow_pool` starts and stops its groups."""

    def __init__(self, settings: LauncherSettings, pool: PoolSettings) -> None:
        super().__init__(settings)
        assert settings.data_directory is not None
        self._pool, self._shape = pool, PoolShape(settings.group_size, pool.members_per_machine)
        self._disk = MachineDisk(settings.data_directory, self._shape)
        self._files.enter_context(closing(self._disk))
        self._stored = self._disk.load_machine()
        self._credentials.learn_job_id(self._stored.record.job_id)
        self._selection: PoolSelection = PoolSelection(settings, self._watcher, self._shape)
        self._connection = PoolConnection(self._watcher, self._create_report)
        self._process_id, self._host = secrets.randbits(62), ""
        self._left_members: list[Member] = []
        self._has_trained = self._is_displaced = self._may_start_groups = self._has_ended = False
        self._drains: dict[GroupSupervisor, asyncio.Task[None]] = {}
        self._voters: dict[int, asyncio.Task[None]] = {}
        self._start_seconds: float | None = None
        self._health_error = self._write_error = ""
        self._previous_crash_count = 0
        self._written_at = self._cleaned_at = -math.inf
        self._resuming_until = time.monotonic() + COLD_START_SECONDS * bool(
            self._stored.record.job_id
        )
        self._invitations = Invitations(settings)
        self._hosts = self._stored.hosts

    # The hooks of a launcher.

    def _check_placement(self) -> None:
        if self._settings.export_directory:
            create_export_directory(self._settings.export_directory)

    def _start_coordination(self) -> None:
        self._watcher.locator.known.learn_addresses(self._stored.services)
        super()._start_coordination()
        if self._stored.record.runs_standby:
            self._start_pool_standby()
        self._start_task(self._follow_pool())
        self._start_task(self._invitations.receive_invitations(self._watcher))
        self._start_task(self._invitations.send_invitations(self._watcher, lambda: self._hosts))

    def _count_members(self, assignments: list[Assignment]) -> int:
        return self._pool.members_per_machine

    def _start_exporter(self, assignments: list[Assignment]) -> asyncio.Task[None] | None:
        return self._start_task(self._export_while_leading())

    def _list_idle_members(self) -> list[Member]:
        return [*super()._list_idle_members(), *self._left_members]

    async def _maintain_rendezvous(self, group: GroupSupervisor) -> None:
        try:
            await super()._maintain_rendezvous(group)
        except RefusedError as error:
            logger.warning("leaving this machine's position: %s", error)
            self._is_displaced = True

    async def _run_groups(self, assignments: list[Assignment]) -> None:
        self._may_start_groups = True
        await self._wait_until(self._have_groups_ended)

    def _have_groups_ended(self) -> bool:
        return self._has_ended

    def _check_groups(self) -> bool:
        have_ended = super()._check_groups()
        if self._groups:
            return have_ended
        return self._watcher.is_job_finished and not self._may_peers_continue()

    def _is_drain_extended(self) -> bool:
        """A move has no scheduler's deadline, and the service detects a group that hangs."""
        watcher = self._watcher
        states = (watcher.get_group_state(g.group) for g in self._groups if g.is_running)
        is_moving = not (self._signals or self._is_exiting) and watcher.has_recent_status
        is_stepping = watcher.status is not None and watcher.status.stall_kind in (None, "blocked")
        return (is_moving and is_stepping and "draining" in states) or super()._is_drain_extended()

    # The pool.

    def _count_crashes(self) -> int:
        return self._previous_crash_count + sum(group.crash_count for group in self._groups)

    def _create_report(self) -> MachineReport:
        crashed = max(self._groups, key=lambda group: group.crashed_at, default=None)
        self._has_trained |= "training" in self._watcher.get_all_states()
        return MachineReport(
            self._stored.record,
            self._shape,
            self._process_id,
            self._host,
            socket.gethostname(),
            self._settings.failure_domain,
            next((group.launcher_id for group in self._groups if group.is_running), None),
            self._has_trained,
            self._count_crashes(),
            crashed.crash_cause if crashed else "",
            self._write_error or self._health_error,
            self._pool.standby_count,
            bool(self._settings.service or self._settings.standby),
            self._standby.address if self._standby else None,
            time.monotonic() < self._resuming_until,
            program_phase=self._get_program_phase(),
            start_seconds=self._update_start_seconds(),
            write_error=self._write_error,
        )

    def _update_start_seconds(self) -> float | None:
        durations = (self._start_seconds, *(group.start_seconds for group in self._groups))
        self._start_seconds = max(filter(None, durations), default=None)
        return self._start_seconds

    def _get_program_phase(self) -> ProgramPhase:
        active = self._find_active_groups()
        phases = {group.get_program_phase() for group in active}
        if self._has_drained_group() and phases and "closed" not in phases and not self._signals:
            return "drained"
        if "closed" in phases or len(active) < len(self._groups):
            return "closed"
        if not active and self._watcher.is_job_finished:  # It starts its groups in the next run.
            return "closed"
        return "open" if phases == {"open"} else "starting"

    async def _check_health(self, command: str) -> None:
        error = await run_health_check(command, self._settings.environment)
        if error is not None and error != self._health_error:
            logger.warning("this machine: %s", error or "its health check has passed")
            self._health_error = error

    async def _repeat_health_checks(self, command: str) -> None:
        while True:
            deadline = time.monotonic() + self._pool.health_check_interval
            crash_count = self._count_crashes()
            while time.monotonic() < deadline and crash_count == self._count_crashes():
                await asyncio.sleep(CHECK_SECONDS)
            await self._check_health(command)

    async def _export_while_leading(self) -> None:
        while directory := self._settings.export_directory:
            position = self._selection.position
            if position is None or 0 not in self._shape.get_ranks(position):
                await asyncio.sleep(CHECK_SECONDS)
                continue
            group = self._shape.get_groups(position).start
            exporter = asyncio.create_task(self._export_while_elected(group, directory))
            try:
                while self._selection.position == position:
                    await asyncio.wait([exporter], timeout=CHECK_SECONDS)
                    if exporter.done():
                        exporter.result()
                        return
            finally:
                await cancel_tasks([exporter])

    def _start_pool_standby(self) -> None:
        if self._standby or self._settings.service:
            return
        quorum, template = ",".join(map(str, self._watcher.quorum)), self._pool.standby
        standby = dataclasses.replace(
            template,
            listen=Address(template.listen.host, self._stored.standby_port),
            arguments=(*template.arguments, f"--quorum={quorum}"),
        )
        self._start_standby(StandbySupervisor(self._settings, standby))

    async def _stop_pool_standby(self) -> None:
        standby, service = self._standby, self._service
        if standby and service and not (self._settings.standby or await standby.has_taken_over()):
            self._standby = self._service = None
            await cancel_tasks([service.task])

    async def _store_machine(self, record: MachineRecord) -> None:
        """A machine whose disk fails still obeys the pool, which then cordons it."""
        address = self._standby.address if self._standby else None
        stored = replace(
            self._stored,
            record=record,
            services=self._watcher.quorum,
            hosts=self._hosts,
            standby_port=address.port if address else self._stored.standby_port,
        )
        is_retry_due = (
            self._write_error and time.monotonic() > self._written_at + WRITE_RETRY_SECONDS
        )
        if stored != self._stored or is_retry_due or self._written_at == -math.inf:
            self._written_at, error_text = time.monotonic(), ""
            try:
                await asyncio.to_thread(self._disk.write_machine, stored)
            except OSError as error:
                error_text = f"it cannot write its record: {error}"
            self._stored, self._write_error = stored, error_text

    async def _adopt_record(self, record: MachineRecord, *, aborts_step: bool = False) -> None:
        selection, position = self._selection, record.position
        if selection.is_confirmed and position == selection.position:
            await self._store_machine(record)
            return
        self._has_ended, selection.position = False, None
        await cancel_tasks(self._drains.values())
        self._drains.clear()
        if aborts_step:
            for rendezvous in filter(None, (group.rendezvous for group in self._groups)):
                rendezvous.announce_stop()
            await cancel_tasks(self._groups.values())
        await self._stop_groups()
        self._previous_crash_count = self._count_crashes()
        await self._remove_groups()
        if position is not None and record.job_id:
            with suppress(OSError, StorageError):  # The members report that.
                await asyncio.to_thread(self._disk.bind_position, position, record.job_id)
        await self._store_machine(record)
        self._left_members = await asyncio.to_thread(self._disk.list_left_members, position)
        selection.set_position(position)
        self._is_displaced = False
        if position is not None:
            role = f"runs {self._shape.describe_position(position)}"
        else:
            role = f"is cordoned: {record.cordon.reason}" if record.cordon else "is a spare"
        logger.info("machine %s %s", record.machine_id, role)

    def _start_voter(self, group: int) -> None:
        assert self._settings.data_directory is not None
        directory = get_rank_directory(self._settings.data_directory, group, 0)
        voter = GroupVoter(self._watcher, group, self._shape.group_size, directory, None)
        self._voters[group] = self._start_task(voter.vote_until_cancelled())

    def _delete_obsolete_stripes(self, steps: tuple[int, ...], log_floor: int) -> None:
        record = self._stored.record
        for member in self._left_members:
            with suppress(OSError, StorageError):
                self._disk.delete_obsolete_stripes(member, record.job_id, steps, log_floor)
        self._left_members = self._disk.list_left_members(record.position)

    async def _execute_assignment(self, assignment: AssignMachine) -> None:
        if is_assignment_stale(self._stored.record, assignment):
            assignment = replace(assignment, retention=None, hosts=(), voting_groups=())
        record = apply_assignment(self._stored.record, assignment)
        self._credentials.learn_job_id(record.job_id)
        self._hosts = merge_hosts(self._hosts, assignment.hosts)
        voting_groups = {
            group
            for group in assignment.voting_groups
            if self._shape.find_position(group, 0) != record.position
        }
        await cancel_tasks([self._voters.pop(g) for g in self._voters.keys() - voting_groups])
        await self._adopt_record(record, aborts_step=assignment.aborts_step)
        for group in voting_groups - self._voters.keys():
            self._start_voter(group)
        if record.runs_standby:
            self._start_pool_standby()
        else:
            await self._stop_pool_standby()
        is_due = time.monotonic() > self._cleaned_at + CLEANUP_INTERVAL_SECONDS
        if self._left_members and assignment.retention and is_due:
            await asyncio.to_thread(self._delete_obsolete_stripes, *assignment.retention)
            self._cleaned_at = time.monotonic()

    def _has_drained_group(self) -> bool:
        is_drained = any(group.is_drained and task.done() for group, task in self._groups.items())
        return is_drained and not self._watcher.is_job_finished

    def _drain_remaining_groups(self) -> None:
        """A spare takes only a whole position, so the drain of one group extends to the others."""
        if self._has_drained_group():
            for group in (each for each in self._find_active_groups() if each not in self._drains):
                self._drains[group] = self._start_task(group.request_drain())

    async def _follow_pool(self) -> None:
        settings = self._settings
        finder = LocalHostFinder(settings.quorum, settings.token, settings.advertise_host)
        self._host = self._invitations.host = await finder.wait_for_host_async()
        if command := self._pool.health_check:
            await self._check_health(command)
            self._start_task(self._repeat_health_checks(command))
        connection = self._start_task(self._connection.maintain_connection())
        while not (self._signals or self._is_exiting):
            if not connection.done() and (assignment := self._connection.take_assignment()):
                await self._execute_assignment(assignment)
            if self._is_displaced or self._selection.is_released:
                await self._adopt_record(replace(self._stored.record, position=None))
            if self._may_start_groups and not (self._signals or self._is_exiting):
                self._has_ended = self._follow_job()
                self._drain_remaining_groups()
            is_needed = self._watcher.is_job_finished or self._find_resumable_groups()
            if self._has_ended and not is_needed:  # It may stay for its service.
                cancel_task(connection)
            await asyncio.sleep(CHECK_SECONDS)

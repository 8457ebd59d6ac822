"""Runs one machine's share of a job, and decides when and how the launcher ends."""

import asyncio
import logging
import math
import secrets
import signal
import time
from collections.abc import Callable, Coroutine
from contextlib import ExitStack, closing, suppress
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

from msgspec.structs import replace

from epochfence.errors import ConfigurationError, StorageError
from epochfence.group.dialer import create_connect_error
from epochfence.launcher.drain_deadline import wait_for_drain_deadline
from epochfence.launcher.environment import (
    LOOPBACK_HOST,
    create_job_environment,
    find_stored_job_id,
)
from epochfence.launcher.errors import CommandError, ExitCode
from epochfence.launcher.exports import export_while_elected
from epochfence.launcher.group import CHECK_SECONDS, GroupSupervisor, Outcome
from epochfence.launcher.locator import ServiceLocator
from epochfence.launcher.placement import Assignment
from epochfence.launcher.policy import CONNECTED_STATES, find_crash_loop
from epochfence.launcher.postcondition import find_storage_error
from epochfence.launcher.process import has_pending_output
from epochfence.launcher.resizing import GroupSelection, assign_ranks
from epochfence.launcher.runs import count_stored_run_ends
from epochfence.launcher.service import ServiceSupervisor, create_export_directory
from epochfence.launcher.settings import LauncherSettings, RestartScope
from epochfence.launcher.shutdown import wait_for_drains, wait_for_last_step
from epochfence.launcher.standby import StandbySupervisor
from epochfence.launcher.stripes import StripeServer
from epochfence.launcher.tasks import cancel_task, cancel_tasks
from epochfence.launcher.watcher import StatusWatcher
from epochfence.protocol.member_settings import get_default_directory
from epochfence.protocol.records import Address
from epochfence.protocol.status import LastStepStatus, LauncherStatus, ProgramReport
from epochfence.quorum.formatting import format_groups
from epochfence.system.run_file import RunFile
from epochfence.transport.credentials import Credentials
from epochfence.transport.sockets import is_loopback_alias, raise_file_limit

logger = logging.getLogger(__name__)
LATE_GROUP_SECONDS = 3.0
"""A group that has not opened its Replica is killed this long after all others have exited."""
RELAUNCH_SECONDS = 60.0
"""The same limit while the programs of other launchers may start another run."""
LATE_START_SECONDS = 600.0
"""The same limit while the programs of other launchers are running."""
OUTAGE_CHECK_SECONDS = 10.0
IDLE_SERVICE_SECONDS = 60.0
PEER_REPORT_LIFETIME_SECONDS = 20.0
"""Without a service, the other launchers' programs count as running for this long."""
HANDOVER_DELAY_SECONDS = 2.0
"""Lets the standbys of other released machines end first."""
HANDOVER_TIMEOUT_SECONDS = 15.0
MIN_ABORT_TIMEOUT_SECONDS = 5.0
"""The last checkpoint begins within this time after a step is aborted."""
_WILDCARD_HOSTS = {"0.0.0.0": LOOPBACK_HOST, "::": "::1"}


class _Service(NamedTuple):
    """This is the launcher's service or standby, and the function that starts it again."""

    task: asyncio.Task[None]
    run: Callable[[], Coroutine[Any, Any, None]]
    start_shutdown: Callable[[], None]


class _SignalReceivedError(Exception):
    pass


class Launcher:
    def __init__(self, settings: LauncherSettings) -> None:
        self._settings = settings
        find_job_id = partial(find_stored_job_id, settings.data_directory)
        self._credentials = Credentials(settings.token, settings.run_id, find_job_id)
        self._watcher = StatusWatcher(settings.quorum, self._credentials)
        self._standby: StandbySupervisor | None = None
        self._service: _Service | None = None
        self._selection = GroupSelection(settings, self._watcher)
        self._launcher_id = secrets.token_hex(8)
        self._groups: dict[GroupSupervisor, asyncio.Task[Outcome]] = {}
        self._background: list[asyncio.Task[Any]] = []
        self._rendezvous_tasks: list[asyncio.Task[None]] = []
        self._signals: list[int] = []
        self._is_exiting = False
        self._environment: dict[str, str] = {}
        self._job_id: str | None = None
        self._departure_times: dict[int, float] = {}
        self._late_tasks: set[asyncio.Task[Outcome]] = set()
        """These were cancelled at the end of a run, and their groups may take part in the next."""
        self._restarted_step: int | None = None
        """The groups were restarted for the checkpoint of this step."""
        self._restarted_at = -math.inf
        self._busy_at = time.monotonic()
        """The last check at which a group could still take part in a run."""
        self._working_at = time.monotonic()
        """The last check at which a group was connected, or one of this launcher was running."""
        self._peers_running_at = self._not_waiting_at = self._unfinished_at = time.monotonic()
        self._files = ExitStack()
        self._group_files = self._files.enter_context(ExitStack())
        self._run_file = self._watcher.run.file = self._files.enter_context(closing(RunFile()))

    async def run_job(self) -> int:
        """Return the exit code. Raises CommandError and the errors of `epochfence.errors`."""
        raise_file_limit()
        for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
            if number != signal.SIGHUP or signal.getsignal(number) is not signal.SIG_IGN:
                asyncio.get_running_loop().add_signal_handler(number, self._signals.append, number)
        try:
            await self._supervise_job()
        except _SignalReceivedError:
            name = signal.Signals(self._signals[0]).name
            logger.info("received %s; draining. A second signal kills the members.", name)
            await self._stop_groups()
            await self._end_signalled_run()
            return 128 + self._signals[0]
        finally:
            self._is_exiting = True
            with self._files:
                await self._stop_groups()
                self._watcher.report_programs(ProgramReport())  # A mere disconnect is an outage.
                await cancel_tasks(self._background)
            while has_pending_output() and not self._signals:
                await asyncio.sleep(CHECK_SECONDS)
        return ExitCode.SUCCESS

    async def _end_signalled_run(self) -> None:
        """Stop the service first, so that the resume command is the last line of the log."""
        exited_at, has_service = time.monotonic(), await self._has_service()
        if self._watcher.status and len(self._signals) == 1:
            await self._watcher.refresh_status()
        has_successor = has_service and await self._wait_before_service_exit()
        if not has_successor and (error := await self._find_storage_error(exited_at)):
            logger.error("%s", error)  # The exit code remains that of the signal.
        if not has_service:
            return
        await cancel_tasks(self._background)
        settings, status = self._settings, self._find_final_status()
        if status is None or not (saved_step := status.saved_step):
            return
        if settings.data_directory and settings.position.count == 1 and not settings.groups:
            from epochfence.checkpoint.resumability import check_resumable  # It imports numpy.

            try:
                check_resumable(settings.data_directory, saved_step)
            except StorageError as error:
                if not status.sealed_url:
                    logger.error("%s", error)
                    return
            try:
                with suppress(_SignalReceivedError):
                    await self._export_final_step(status, "was stopped", handled_signal_count=1)
            except (CommandError, ConfigurationError) as error:
                logger.error("%s", error)
        logger.info(
            "stopped at saved step %d; to resume, repeat the command with --data-dir %s",
            saved_step,
            settings.data_directory or get_default_directory(settings.quorum),
        )

    def _has_second_signal(self) -> bool:
        return len(self._signals) > 1

    async def _wait_before_service_exit(self) -> bool:
        """Return whether a standby has taken over, or else have the last step stored.

        Other launchers may get their signals later, and store nothing without a service.
        """
        watcher, service = self._watcher, self._service
        await wait_for_drains(watcher.get_all_states, self._has_second_signal, watcher.is_storing)
        status = watcher.status
        if not (service and status and status.all_states & CONNECTED_STATES):
            return False
        if self._has_second_signal():
            return False
        can_continue = status.stall_kind is None and not watcher.is_job_finished
        if can_continue and await self._hand_over_service(service, self._has_second_signal):
            return True
        logger.info("storing the last saved step, since the other groups lose their service")

        def get_last_step() -> LastStepStatus | None:
            service.start_shutdown()  # The service may have restarted.
            return watcher.get_recent_last_step()

        await wait_for_last_step(get_last_step, self._has_second_signal)
        return False

    async def _find_storage_error(self, exited_at: float) -> str | None:
        ended = (
            g for g in self._groups if g.has_ended_loop or (self._signals and g.has_joined_job)
        )
        finished = (group.find_leader_directory() for group in ended)
        directories, status = list(filter(None, finished)), self._watcher.status
        is_drained = self._signals or (status and status.drained_groups)
        is_stopped = bool(is_drained) or not all(group.has_ended_loop for group in self._groups)
        return await find_storage_error(
            self._watcher,
            directories,
            self._has_second_signal,
            exited_at=exited_at,
            is_stopped=is_stopped,
        )

    async def _export_final_step(
        self, status: LauncherStatus, outcome: str, handled_signal_count: int = 0
    ) -> None:
        if self._settings.export_directory and self._settings.data_directory:
            from epochfence.launcher.final_export import export_final_step  # It imports numpy.

            export = self._start_task(export_final_step(self._settings, status, outcome))
            await self._wait_until(export.done, handled_signal_count)

    def _find_final_status(self) -> LauncherStatus | None:
        """Return the last status. If the service has restarted since, the disks have its step."""
        status, directory = self._watcher.status, self._settings.data_directory
        is_incomplete = status is not None and status.saved_step is None
        if status and is_incomplete and directory and self._selection.is_whole_job:
            from epochfence.checkpoint.resumability import find_stored_step  # It imports numpy.

            if stored := find_stored_step(directory):
                last_step = self._watcher.last_step
                if last_step and last_step.step >= stored[1]:  # The disks may be old ones.
                    stored = (stored[0], last_step.step)
                    status = replace(status, last_step=last_step)
                return replace(status, job_id=stored[0], saved_step=stored[1])
        return status

    def _start_task(self, coroutine: Coroutine[Any, Any, Any]) -> asyncio.Task[Any]:
        self._background.append(asyncio.create_task(coroutine))
        return self._background[-1]

    async def _wait_until(self, is_done: Callable[[], bool], handled_signal_count: int = 0) -> None:
        """Raises the first error of any task."""
        while True:
            for task in (*self._background, *self._groups.values()):
                if task.done() and not task.cancelled():
                    task.result()
            if len(self._signals) > handled_signal_count:
                raise _SignalReceivedError
            if is_done():
                return
            await asyncio.sleep(CHECK_SECONDS)

    def _check_placement(self) -> None:
        """Fail before anything starts."""
        settings = self._settings
        # A stored job may have grown since the launcher count was chosen.
        has_job = settings.position.count not in (None, 1) and self._credentials.find_job_id()
        if settings.group_count is not None and not has_job:
            assign_ranks(settings, settings.group_count)

    def _start_standby(self, standby: StandbySupervisor) -> None:
        run = partial(self._run_standby, standby)
        self._standby = standby
        self._service = _Service(self._start_task(run()), run, standby.start_shutdown)

    def _start_coordination(self) -> None:
        if self._settings.standby:
            self._start_standby(StandbySupervisor(self._settings, self._settings.standby))
        self._start_task(self._watcher.watch_status())

    def _start_exporter(self, assignments: list[Assignment]) -> asyncio.Task[None] | None:
        led_groups = [each.group for each in assignments if 0 in each.ranks]
        if not (led_groups and (directory := self._settings.export_directory)):
            return None
        create_export_directory(directory)
        return self._start_task(self._export_while_elected(min(led_groups), directory))

    async def _export_while_elected(self, group: int, directory: Path) -> None:
        def list_trained_steps() -> list[int]:
            return [step for each in self._groups for step in each.list_trained_steps()]

        await export_while_elected(
            self._settings, self._watcher, group, directory, list_trained_steps
        )

    def _count_members(self, assignments: list[Assignment]) -> int:
        return sum(len(assignment.ranks) for assignment in assignments)

    async def _supervise_job(self) -> None:
        settings, watcher = self._settings, self._watcher
        self._check_placement()
        if settings.service:
            service = ServiceSupervisor(settings, settings.service)
            run_service = service.supervise_service
            task = self._start_task(run_service())
            self._service = _Service(task, run_service, service.start_shutdown)
            await self._wait_until(service.listening.is_set)
            host, port = service.address.host, service.address.port
            if is_loopback_alias(settings.service.listen.host, settings.token):
                host = settings.service.listen.host  # Members then advertise no loopback address.
            quorum = settings.quorum or (Address(_WILDCARD_HOSTS.get(host, host), port),)
            watcher.locator = ServiceLocator(quorum, self._credentials)
        self._start_coordination()
        await self._wait_for_service()
        status = self._get_status()
        if status.group_size not in (0, settings.group_size):  # 0 stands for an unknown size.
            raise ConfigurationError(
                f"--group-size={settings.group_size}, but job {status.job_id} has "
                f"--group-size={status.group_size}"
            )
        while (assignments := self._selection.select_initial_groups(self._get_status())) is None:
            await self._wait_until(self._start_task(asyncio.sleep(CHECK_SECONDS)).done)
        watcher.watch_groups(assignment.group for assignment in assignments)
        await self._wait_until(self._start_task(self._skip_left_runs(assignments)).done)
        exporter = self._start_exporter(assignments)
        self._start_task(self._check_outages())
        await self._supervise_groups(assignments)
        exited_at = time.monotonic()
        await self._wait_until(self._start_task(watcher.refresh_status()).done)
        self._record_releases()
        is_whole_job = self._selection.is_whole_job
        has_moved_groups = is_whole_job and await self._has_moved_groups(exited_at)
        if self._service and (has_moved_groups or not is_whole_job) and await self._has_service():
            serving = self._start_task(self._hand_over_or_serve(self._service))
            await self._wait_until(lambda: self._have_groups_ended() and serving.done())
        await self._wait_until(lambda: not watcher.is_storing())
        await cancel_tasks([exporter] if exporter else [])
        if not watcher.is_job_finished and (abandoned := self._find_groups(Outcome.ABANDONED)):
            raise self._create_abandonment_error(abandoned[0])
        if refused := [group.group for group in self._groups if group.has_refused_loop]:
            raise CommandError(
                f"giving up: group {refused[0]} failed after closing its Replica at saved step "
                f"{watcher.saved_step}, and its restart would train beyond that step; to train "
                "further, repeat the command, or use `epochfence export` to keep that step",
                ExitCode.MEMBERS_FAILED,
            )
        storage_error = await self._find_storage_error(exited_at)
        try:
            await self._export_result(has_moved_groups=has_moved_groups)
            self._check_final_failures()
        except (CommandError, ConfigurationError):
            if storage_error:
                logger.error("%s", storage_error)
            raise
        if storage_error:
            raise CommandError(storage_error, ExitCode.FAILURE)

    async def _export_result(self, *, has_moved_groups: bool) -> None:
        settings, watcher = self._settings, self._watcher
        final_status, is_whole_job = self._find_final_status(), self._selection.is_whole_job
        if final_status is not None and final_status.saved_step is not None:
            if watcher.is_job_finished:
                logger.info("the job finished at saved step %d", final_status.saved_step)
            if has_moved_groups and settings.export_directory and not self._has_final_step():
                logger.warning(
                    "writing no final export, since the job has continued outside this launcher; "
                    "after its end, run `epochfence export` with every machine's --data-dir"
                )
            elif is_whole_job:
                outcome = "finished" if watcher.is_job_finished else "was stopped"
                await self._export_final_step(final_status, outcome)
        elif is_whole_job and settings.export_directory and watcher.has_saved_step:
            raise CommandError(
                "writing no final export, since neither a service nor --data-dir shows the last "
                "saved step; repeat the command"
            )

    async def _has_moved_groups(self, exited_at: float) -> bool:
        """Return whether the run continues with processes that this launcher has not started.

        Its own had exited by `exited_at`. Members without a launcher show only as group states.
        """
        watcher, saved_step = self._watcher, self._watcher.saved_step
        if watcher.is_job_finished:  # Drained processes may exit after the end of the run.
            return bool(self._groups) and all(g.was_released_in_loop for g in self._groups)
        if watcher.peers.is_running:
            return True
        if watcher.requested_at < exited_at:  # The states may be those of its own groups.
            return False
        # The service may not have processed the disconnects of this launcher's members yet.
        drains = wait_for_drains(watcher.get_all_states, lambda: False)
        await self._wait_until(self._start_task(drains).done)
        return watcher.saved_step > saved_step or bool(watcher.get_all_states() & CONNECTED_STATES)

    def _has_final_step(self) -> bool:
        """Return whether a job with moved groups has ended at a step in --data-dir or a store."""
        watcher, directory = self._watcher, self._settings.data_directory
        if watcher.is_job_finished and self._get_status().sealed_url:
            return True
        has_ended = (
            watcher.is_job_finished
            or self._settings.service is not None  # It was kept until all groups had left.
            or any(group.has_closed_replica for group in self._groups)
        )
        if not (has_ended and directory):
            return False
        from epochfence.checkpoint.resumability import find_stored_step  # It imports numpy.

        with suppress(StorageError):  # A moved group may have locked its directory.
            return find_stored_step(directory) == (self._get_status().job_id, watcher.saved_step)
        return False

    async def _skip_left_runs(self, assignments: list[Assignment]) -> None:
        """The groups' previous programs may have closed their Replicas in the current run."""
        watcher = self._watcher
        await watcher.refresh_status()
        status = self._get_status()
        if status.has_epoch and status.run_number >= status.ended_run_count:
            finished = {g for g, state in status.group_states.items() if state == "finished"}
            defaults = {
                each.group: status.run_number if each.group in finished else None
                for each in assignments
            }
            watcher.run.skip_runs(
                await watcher.count_left_runs(self._settings.data_directory, defaults)
            )

    async def _wait_for_service(self) -> None:
        """Only a stored job can have finished, so a new one waits without a timeout."""
        watcher, timeout = self._watcher, self._settings.connect_timeout or math.inf
        deadline = time.monotonic() + timeout if self._credentials.find_job_id() else math.inf
        await self._wait_until(lambda: watcher.status is not None or time.monotonic() > deadline)
        if watcher.status is None:
            raise create_connect_error(timeout, ",".join(map(str, watcher.quorum)))

    async def _check_outages(self) -> None:
        """The service may have exited with a run whose end this machine has missed."""
        watcher, directory = self._watcher, self._settings.data_directory
        while True:
            requested_at = watcher.requested_at
            await asyncio.sleep(OUTAGE_CHECK_SECONDS + watcher.refresh_seconds)
            count, job_id = 0, self._credentials.job_id
            if watcher.requested_at == requested_at and directory and job_id:
                count = await asyncio.to_thread(count_stored_run_ends, directory, job_id)
            if watcher.requested_at == requested_at:
                watcher.run.record_outage(count)

    async def _run_standby(self, standby: StandbySupervisor) -> None:
        while not (standby.is_listed or self._watcher.status):
            await asyncio.sleep(CHECK_SECONDS)
        await standby.supervise_standby()

    async def _has_service(self) -> bool:
        """Return whether other launchers may depend on a process of this one."""
        if self._standby:
            return await self._standby.has_taken_over()
        return self._settings.service is not None

    def _get_status(self) -> LauncherStatus:
        assert self._watcher.status is not None
        return self._watcher.status

    async def _supervise_groups(self, assignments: list[Assignment]) -> None:
        # Added groups get the same thread count, on which the result of an update may depend.
        member_count = self._count_members(assignments)
        self._environment = create_job_environment(self._settings, member_count or 1)
        self._environment["EPOCHFENCE_RUN_FILE"] = str(self._run_file.path)
        stripes = StripeServer(self._settings, self._watcher, self._list_idle_members, member_count)
        self._start_task(stripes.serve_stripes())
        self._job_id = self._get_status().job_id
        await self._run_groups(assignments)

    async def _run_groups(self, assignments: list[Assignment]) -> None:
        self._start_groups(assignments)
        await self._wait_until(self._follow_job)

    def _have_groups_ended(self) -> bool:
        return self._check_groups()

    def _follow_job(self) -> bool:
        """Start the groups that the launcher lacks, and return whether all groups have ended."""
        status = self._get_status()
        if status.job_id and status.has_epoch and status.job_id != self._job_id:
            self._job_id = status.job_id
            for group in self._groups if status.job_id != self._credentials.job_id else ():
                group.record_rollback()
        self._record_releases()
        if not self._watcher.is_job_finished and (
            added := self._selection.select_added_groups(status)
        ):
            self._watcher.watch_groups(self._selection.selected)
            self._start_groups(added)
        return self._check_groups()

    def _list_idle_members(self) -> list[tuple[int, int]]:
        return [each for group in self._find_active_groups() for each in group.list_idle_members()]

    def _record_releases(self) -> None:
        self._selection.record_releases(
            {group.group for group, task in self._groups.items() if not task.done()},
            {group.group for group in self._find_groups(Outcome.SUCCEEDED)},
        )
        for group in [g for g in self._groups if g.group not in self._selection.selected]:
            del self._groups[group]
            self._departure_times.pop(group.group, None)

    def _start_groups(self, assignments: list[Assignment]) -> None:
        settings = self._settings
        split_groups = {each.group for each in assignments if len(each.ranks) < settings.group_size}
        if settings.restart_scope is RestartScope.RANK:
            assignments = [
                Assignment(whole.group, range(rank, rank + 1), whole.first_local_index + offset)
                for whole in assignments
                for offset, rank in enumerate(whole.ranks)
            ]
        led_groups = {each.group for each in assignments if 0 in each.ranks}
        for assignment in assignments:
            group = GroupSupervisor(
                settings,
                assignment,
                self._environment,
                self._watcher,
                self._launcher_id,
                has_leader=assignment.group in led_groups,
                has_remote_ranks=assignment.group in split_groups,
            )
            self._group_files.callback(group.close)
            self._groups[group] = asyncio.create_task(group.supervise_ranks())
            if group.rendezvous:
                self._rendezvous_tasks.append(self._start_task(self._maintain_rendezvous(group)))

    async def _maintain_rendezvous(self, group: GroupSupervisor) -> None:
        assert group.rendezvous is not None
        await group.rendezvous.maintain_connection(self._watcher.locator, self._credentials)

    async def _remove_groups(self) -> None:
        """Forget all groups, which must have stopped."""
        await cancel_tasks(self._rendezvous_tasks)
        self._background = [task for task in self._background if not task.cancelled()]
        self._groups, self._rendezvous_tasks, self._departure_times = {}, [], {}
        self._group_files.close()
        self._watcher.watch_groups(())

    def _find_groups(self, outcome: Outcome) -> list[GroupSupervisor]:
        return [group for group, task in self._groups.items() if self._get_outcome(task) is outcome]

    def _get_outcome(self, task: asyncio.Task[Outcome]) -> Outcome | None:
        if task.cancelled():
            return Outcome.MISSED_RUN_END if task in self._late_tasks else None
        return task.result() if task.done() else None

    def _find_resumable_groups(self) -> list[GroupSupervisor]:
        """Return the groups that failed at the end of a run, which may not be their last."""
        succeeded = {group.group for group in self._find_groups(Outcome.SUCCEEDED)}
        return [
            group
            for outcome in (Outcome.FAILED_AFTER_LEAVING, Outcome.MISSED_RUN_END)
            for group in self._find_groups(outcome)
            if group.is_restartable and group.group not in succeeded
        ]

    def _find_active_groups(self) -> list[GroupSupervisor]:
        return [group for group, task in self._groups.items() if not task.done()]

    def _count_retryable_ranks(self) -> int:
        return sum(group.count_retryable_ranks() for group in self._find_resumable_groups())

    def _count_failed_ranks(self) -> int:
        """Include those that cannot show whether the program has another Replica either."""
        if not self._watcher.is_job_finished:
            return self._count_retryable_ranks()
        active = [group for group in self._find_active_groups() if not group.is_outcome_pending]
        late = (*active, *self._find_groups(Outcome.MISSED_RUN_END))
        return self._count_retryable_ranks() + sum(group.count_late_ranks() for group in late)

    def _resume_groups(self) -> None:
        """Restart the groups that failed between two runs."""
        watcher, run = self._watcher, self._watcher.run
        run.program_run_number = max((g.find_program_run() for g in self._groups), default=0)
        if self._count_retryable_ranks() and watcher.is_job_finished:
            group_count = self._get_status().group_count - watcher.peers.drained_group_count
            count = max(self._count_failed_ranks(), watcher.peers.failed_rank_count)
            # If all have failed, only a restart can show whether the program has another Replica.
            have_all_failed = count >= group_count * self._settings.group_size
            run.skip_runs(run.needed_number + have_all_failed)
        for group in self._find_resumable_groups():
            if not (watcher.is_job_finished or group.is_failure_final):
                self._groups[group] = asyncio.create_task(group.resume_supervision())

    def _restart_for_checkpoint(self) -> None:
        """Restart the groups once if all have failed before they had stored the last step."""
        watcher, last_step = self._watcher, self._watcher.get_recent_last_step()
        if not (last_step and last_step.lacks_checkpoint and watcher.is_job_finished):
            return
        if last_step.is_pending or self._restarted_step == last_step.step:
            return
        if self._find_active_groups():
            return
        failed = {group.group for group in self._find_groups(Outcome.FAILED_AFTER_LEAVING)}
        for group in self._groups:
            if group.group in failed and group.is_restartable:
                self._restarted_step, self._restarted_at = last_step.step, time.monotonic()
                self._groups[group] = asyncio.create_task(group.restart_for_checkpoint())
        self._departure_times.clear()

    def _report_programs(self, active: list[GroupSupervisor]) -> None:
        runs = self._watcher.run.update_run_range()
        first_run = runs[0] if runs else 0
        if not self._watcher.is_job_finished:
            self._unfinished_at = time.monotonic()
        # The closing groups would wait for minutes, although a machine may be lost for good.
        is_overdue = time.monotonic() > self._unfinished_at + RELAUNCH_SECONDS
        # With --restart-scope rank, a failed rank restarts only once another group opens a Replica.
        failed = {group.group for group in self._find_resumable_groups()}
        awaited = (
            each
            for each in active
            if not ((is_overdue or each.group in failed) and each.is_waiting_for_peers)
        )
        expected = tuple((each.group, max(first_run, each.count_left_runs())) for each in awaited)
        report = ProgramReport(runs, bool(active), self._count_failed_ranks(), expected)
        self._watcher.report_programs(report)

    def _may_peers_continue(self) -> bool:
        """Return whether a program of another launcher may still open its next Replica."""
        watcher = self._watcher
        if watcher.peers.is_running:
            return time.monotonic() - watcher.requested_at < PEER_REPORT_LIFETIME_SECONDS
        # The launchers reconnect to a restarted service within this time.
        timeout = LATE_GROUP_SECONDS + watcher.refresh_seconds
        is_recent = time.monotonic() - self._peers_running_at < timeout
        return is_recent and not self._selection.is_whole_job

    def _check_groups(self) -> bool:
        """Return whether all groups have ended. Raises CommandError if the job cannot go on."""
        watcher, status = self._watcher, self._get_status()
        self._resume_groups()
        self._restart_for_checkpoint()
        self._report_programs(active := self._find_active_groups())
        if active or watcher.peers.is_running:
            self._peers_running_at = time.monotonic()
        if not active:
            return not (self._find_resumable_groups() and self._may_peers_continue())
        spare_count = status.group_count - status.min_replicas
        self._cancel_incomplete_groups(active)
        if watcher.is_job_finished:
            self._cancel_late_groups(active)
            return False
        self._cancel_groups_of_drained_job(active)
        self._check_rendezvous(active)
        self._check_run_start(active)
        if reason := self._find_crash_loop(active):
            raise CommandError(f"giving up: {reason}", ExitCode.MEMBERS_FAILED)
        abandoned = self._find_groups(Outcome.ABANDONED)
        # A new job starts only once every group has reported.
        if len({group.group for group in abandoned}) > (spare_count if status.has_epoch else 0):
            raise self._create_abandonment_error(abandoned[0])
        return False

    def _find_crash_loop(self, active: list[GroupSupervisor]) -> str | None:
        """A failure on another machine counts only once no machine of a pool can train."""
        watcher, now = self._watcher, time.monotonic()
        if watcher.get_all_states() & CONNECTED_STATES or any(g.is_running for g in active):
            self._working_at = now
        is_job_down = now - self._working_at > RELAUNCH_SECONDS
        failures = [group.failures if is_job_down else group.local_failures for group in active]
        return find_crash_loop(failures, watcher.saved_step, is_resuming=watcher.is_resuming)

    def _cancel_incomplete_groups(self, active: list[GroupSupervisor]) -> None:
        """With --restart-scope rank, a restarted rank would wait for one that has left."""
        now = time.monotonic()
        for group in self._find_groups(Outcome.SUCCEEDED):
            self._departure_times.setdefault(group.group, now)
        for group in active:
            is_overdue = now - self._departure_times.get(group.group, now) > LATE_GROUP_SECONDS
            is_restarted = group.failures.total_count and not group.health.has_connected
            if is_overdue and is_restarted and cancel_task(self._groups[group]):
                logger.info("group %d: stopping, since another of its ranks has left", group.group)

    def _cancel_groups_of_drained_job(self, active: list[GroupSupervisor]) -> None:
        """If all members get SIGTERM, a rank may have exited with its group before its own signal.

        A pool replaces the signalled machines. In a job of one group, one signal drains all groups.
        """
        group_count = self._get_status().group_count
        if self._settings.pool or not 1 < group_count <= self._watcher.peers.drained_group_count:
            return
        for group in active:
            if group.is_awaiting_signalled_sibling and cancel_task(self._groups[group]):
                logger.info("group %d: stopping, since all groups are drained", group.group)

    def _is_starting_for_checkpoint(self, active: list[GroupSupervisor]) -> bool:
        """Return whether the last step's checkpoint still depends on the restarted programs."""
        last_step = self._watcher.get_recent_last_step()
        if not (
            last_step and last_step.lacks_checkpoint and last_step.step == self._restarted_step
        ):
            return False
        is_overdue = time.monotonic() > self._restarted_at + LATE_START_SECONDS
        return not (is_overdue or all(group.is_waiting_for_peers for group in active))

    def _cancel_late_groups(self, active: list[GroupSupervisor]) -> None:
        """Stop the programs that have not opened a Replica by the end of the run.

        All others may evaluate or save a model for any length of time, or get a release.
        """
        now = time.monotonic()
        if any(g.is_outcome_pending or (g.is_running and g.has_opened_replica) for g in active):
            self._busy_at = now
        if self._is_starting_for_checkpoint(active):
            self._busy_at = now
        is_waiting = not any(group.is_running for group in active)
        is_last = self._selection.is_whole_job or is_waiting
        timeout = LATE_GROUP_SECONDS if is_last else RELAUNCH_SECONDS
        is_starting = not (is_last or all(group.is_waiting_for_peers for group in active))
        if is_starting and self._may_peers_continue():  # Their closes wait for these groups.
            timeout = LATE_START_SECONDS
        if now - self._busy_at > timeout:
            for group in active:
                if cancel_task(self._groups[group]):
                    self._late_tasks.add(self._groups[group])
                    if group.rendezvous:
                        group.rendezvous.leave_round()
                    logger.warning(
                        "group %d: stopping, since the job has finished before it connected",
                        group.group,
                    )

    def _check_rendezvous(self, active: list[GroupSupervisor]) -> None:
        """Raise CommandError if every group waits for launchers that have exited."""
        watcher, status, now = self._watcher, self._get_status(), time.monotonic()
        timeout = self._settings.connect_timeout or RELAUNCH_SECONDS
        has_failed_start = not status.has_epoch and all(g.failures.total_count for g in active)
        if any(group.is_running for group in active) or not (
            status.has_run_ended or has_failed_start
        ):
            self._busy_at = now
        elif status.has_run_ended and now - self._busy_at > timeout:
            raise CommandError(
                f"the job's last run has ended, and the other launchers of group {active[0].group} "
                f"did not start a new one within --connect-timeout={timeout:g} s",
                ExitCode.TIMEOUT,
            )
        elif has_failed_start and now - max(self._busy_at, watcher.requested_at) > timeout:
            raise CommandError(
                f"giving up: no step was saved, and no quorum service answered within "
                f"--connect-timeout={timeout:g} s; {active[0].failures.last_cause}",
                ExitCode.MEMBERS_FAILED,
            )

    def _check_run_start(self, active: list[GroupSupervisor]) -> None:
        """Raise CommandError if the groups, started after a run, wait alone for the next one."""
        status, timeout, now = self._get_status(), self._settings.connect_timeout, time.monotonic()
        is_after_end = status.run_number < status.ended_run_count
        is_waiting = is_after_end and self._watcher.run.run_number is None and status.stall_kind
        if not (is_waiting and all(group.is_in_loop for group in active)):
            self._not_waiting_at = now
        elif timeout and now - self._not_waiting_at > timeout:
            raise CommandError(
                "the job's last run has ended, and the other groups did not start a new one "
                f"within --connect-timeout={timeout:g} s",
                ExitCode.TIMEOUT,
            )

    def _create_abandonment_error(self, group: GroupSupervisor) -> CommandError:
        reason = f"--max-restarts={self._settings.max_restarts} is reached"
        if group.failures.is_memory_fault_possible:
            reason = "a restart may train without a change of the program"
        elif group.failures.lacks_shared_memory:
            reason = "a restarted group lacks shared memory again"
        message = f"giving up: {reason}; {group.failures.last_cause}"
        return CommandError(message, ExitCode.MEMBERS_FAILED)

    def _check_final_failures(self) -> None:
        """Raise CommandError if a program failed after the last step, or has not reached it."""
        watcher, failed = self._watcher, self._find_groups(Outcome.FAILED_AFTER_LEAVING)
        exited, drained = self._find_groups(Outcome.SUCCEEDED), self._get_status().drained_groups
        succeeded = [group for group in exited if not group.was_released_after_failure]
        incomplete = [g for g in self._groups if g not in succeeded and g.group not in drained]
        if not watcher.run.is_end_recorded:  # The close of a group that lacks a rank ends no run.
            completed = {group.group for group in succeeded if group.has_ended_loop}
            incomplete = [g for g in incomplete if g.group in completed or g.has_missed_last_run]
        failed += [group for group in self._groups if group.failures.is_memory_fault_possible]
        if failed := failed or [group for group in incomplete if group.has_failed_after_run]:
            message = f"the job finished, but {failed[0].program_failure}"
            raise CommandError(message, ExitCode.MEMBERS_FAILED)
        stopped = self._find_groups(Outcome.STOPPED)
        stopped += [group for group in succeeded if not group.has_ended_loop]
        left = {group.group for group in stopped if not group.count_left_runs()}
        if late := [g for g in incomplete if not (g.group in left or watcher.is_surplus(g.group))]:
            raise CommandError(
                f"the job finished without {format_groups({g.group for g in late})}, whose code "
                "after the loop did not run; to run it, repeat the command on all machines; "
                + (late[0].failures.last_cause or "it started too late"),
                ExitCode.MEMBERS_FAILED,
            )

    async def _hand_over_service(
        self, service: _Service, is_interrupted: Callable[[], bool]
    ) -> bool:
        """Return whether a standby has taken over. Otherwise this launcher's service runs."""
        watcher = self._watcher
        if not await watcher.locator.has_standby():
            return False
        logger.info("handing the quorum service over to a standby")
        await cancel_tasks([service.task])
        stopped_at = time.monotonic()
        while time.monotonic() < stopped_at + HANDOVER_TIMEOUT_SECONDS and not is_interrupted():
            await asyncio.sleep(CHECK_SECONDS)
            await watcher.refresh_status()
            if watcher.requested_at > stopped_at:
                return True
        self._service = service._replace(task=self._start_task(service.run()))
        return False

    async def _hand_over_or_serve(self, service: _Service) -> None:
        """A released machine stops its service, and restarts it if no other one takes over."""
        is_released = not self._selection.selected
        await asyncio.sleep(HANDOVER_DELAY_SECONDS if is_released else 0)
        may_hand_over = is_released and not self._watcher.is_job_finished
        if not (may_hand_over and await self._hand_over_service(service, lambda: False)):
            await self._serve_other_launchers()

    def _have_programs_completed(self) -> bool:
        """Return whether all groups have exited after their last Replica, without a drain."""
        succeeded = self._find_groups(Outcome.SUCCEEDED)
        return all(
            (group in succeeded and group.has_closed_replica)
            or (task.done() and not group.is_restartable)
            for group, task in self._groups.items()
        )

    def _may_groups_return(self) -> bool:
        """Return whether an outage may have interrupted a run that this launcher left in order."""
        watcher, status = self._watcher, self._get_status()
        has_ended = status.run_number < status.ended_run_count
        has_failed = self._find_groups(Outcome.ABANDONED) or self._find_resumable_groups()
        are_all_drained = watcher.peers.drained_group_count >= status.group_count
        is_stopped = are_all_drained or status.is_last_departure_planned
        is_any_lost = not watcher.get_all_states().isdisjoint({"absent", "silent"})
        return is_any_lost and not (has_ended or has_failed or is_stopped)

    async def _serve_other_launchers(self) -> None:
        """Keep the service until the other groups are gone and their launchers have seen that.

        A run that starts after this launcher's programs have completed belongs to the next
        command, which this machine can start only once the launcher has exited.
        """
        logger.info("keeping the quorum service for the other launchers")
        watcher, active_at = self._watcher, time.monotonic()
        left_run_count, completed_step = None, 0
        while True:
            if left_run_count is None and self._have_programs_completed():
                defaults = {group.group: group.replicas.left_run_number for group in self._groups}
                left_run_count = await watcher.count_left_runs(
                    self._settings.data_directory, defaults
                )
                completed_step = watcher.saved_step
            status = self._get_status()
            is_later_run = 0 < (left_run_count or 0) <= status.run_number or bool(
                self._find_resumable_groups() and status.run_number > watcher.run.needed_number
            )
            if left_run_count is not None:
                is_later_run |= any(group.has_repeated_run for group in self._groups)
            if left_run_count and not is_later_run and watcher.saved_step > completed_step:
                left_run_count = 0  # They left early, so the other programs may have more stages.
            if not all(task.done() for task in self._groups.values()):
                active_at = time.monotonic()
            elif not is_later_run and (
                watcher.get_all_states() - {"absent", "silent", "finished"}
                or (watcher.peers.is_running and not left_run_count)
            ):
                active_at = max(active_at, watcher.requested_at)
            timeout = IDLE_SERVICE_SECONDS
            has_ended = watcher.is_job_finished and status.run_number < status.ended_run_count
            if has_ended or is_later_run:
                timeout = LATE_GROUP_SECONDS + watcher.refresh_seconds
            elif not left_run_count and self._may_groups_return():
                timeout = max(timeout, self._settings.connect_timeout or math.inf)
            if time.monotonic() - active_at > timeout:
                return
            await asyncio.sleep(CHECK_SECONDS)

    def _is_drain_extended(self) -> bool:
        return self._watcher.is_storing()

    async def _wait_for_exits(self, tasks: list[asyncio.Task[None]], timeout: float) -> bool:
        """Return False if a group still runs after `timeout`, or once all `tasks` are done."""
        watcher = self._watcher
        running = [group for group in self._groups if group.is_running]
        directories = [path for group in running for path in group.list_rank_directories()]
        deadline = asyncio.create_task(
            wait_for_drain_deadline(
                timeout, directories, lambda: watcher.saved_step, self._is_drain_extended
            )
        )
        try:
            while not self._has_second_signal() and any(g.is_running for g in self._groups):
                if deadline.done() or (tasks and all(task.done() for task in tasks)):
                    return False
                await asyncio.sleep(CHECK_SECONDS)
            return True
        finally:
            await cancel_tasks([deadline])

    async def _stop_groups(self) -> None:
        """Drain the running groups until the timeout or a second signal, then kill them."""
        timeout, groups = self._settings.drain_timeout, self._find_active_groups()
        requests = (group.drain_ranks(None, drains_launcher=len(groups) > 1) for group in groups)
        drains = list(map(asyncio.create_task, requests))
        aborts = []
        if not await self._wait_for_exits([], timeout):
            # A step that outlasts the timeout must not cost the last step its checkpoint.
            aborts = [asyncio.create_task(group.abort_step()) for group in groups]
            if not await self._wait_for_exits(aborts, max(timeout, MIN_ABORT_TIMEOUT_SECONDS)):
                logger.warning("killing the members that did not exit within --drain-timeout")
        await cancel_tasks([*drains, *aborts, *self._groups.values()])

"""Supervises the ranks of one group that start and stop together on this machine."""

import asyncio
import logging
import math
import os
import secrets
import signal
import time
from collections.abc import Mapping
from contextlib import AbstractAsyncContextManager, AsyncExitStack, closing, nullcontext, suppress
from enum import Enum, auto
from pathlib import Path

from epochfence.errors import ConfigurationError, RefusedError
from epochfence.group.dialer import LocalHostFinder
from epochfence.launcher.environment import (
    LOOPBACK_HOST,
    create_rank_environment,
    needs_leader_port,
    reserve_port,
)
from epochfence.launcher.failure_kinds import FailureKind, parse_failure_kind
from epochfence.launcher.output import STDERR, STDOUT, ExceptionRecorder, create_line_writer
from epochfence.launcher.placement import Assignment
from epochfence.launcher.policy import (
    CONNECTED_STATES,
    EPOCH_STATES,
    FIRST_BACKOFF_SECONDS,
    FailureHistory,
    HealthMonitor,
    ReplicaMonitor,
    StartMonitor,
)
from epochfence.launcher.process import ChildProcess, describe_exit, start_process
from epochfence.launcher.rendezvous import RendezvousClient
from epochfence.launcher.saved_copies import SavedCopyFile
from epochfence.launcher.settings import LauncherSettings, PrefixMode, RestartScope
from epochfence.launcher.voter import GroupVoter
from epochfence.launcher.watcher import REQUEST_TIMEOUT_SECONDS, StatusWatcher
from epochfence.protocol.member_settings import get_default_directory, get_rank_directory
from epochfence.protocol.pool import ProgramPhase
from epochfence.protocol.records import Address
from epochfence.protocol.service_messages import CommandResult, Drain
from epochfence.system.directory_lock import is_directory_locked
from epochfence.system.memory_file import (
    RECORD_DIGESTS_FILE_NAME,
    create_memory_file,
    get_descriptor_path,
)
from epochfence.system.program_file import ClosePosition, ProgramFile, ProgramState

logger = logging.getLogger(__name__)
CHECK_SECONDS = 0.05
STALE_STATUS_SECONDS = 0.25
"""A status from this soon after a start may describe the previous processes."""
OWN_DRAIN_SECONDS = 0.5
"""A member that a scheduler has signalled requests its drain within this time."""
INCOMPLETE_GROUP_SECONDS = 3.0
"""Ranks that wait for a drained rank get SIGTERM after this time, which exceeds their own drain."""
UNCAUGHT_EXCEPTION_EXIT_CODE = 1
SIGTERM_EXIT_CODES = frozenset({-signal.SIGTERM, 128 + signal.SIGTERM})
"""A shell that wraps the program exits with the second."""
DUPLICATE_RETRY_SECONDS = 5.0
DRAIN_RETRY_SECONDS = 2.0
NO_REPLICA_WARNING_SECONDS = 60.0
"""A first start may take any time, so only its exit without a Replica is an error."""


class Outcome(Enum):
    SUCCEEDED = auto()
    STOPPED = auto()
    """It is not needed any more: it is drained or surplus, or the launcher is stopping."""
    ABANDONED = auto()
    MISSED_RUN_END = auto()
    """It failed before the last step of a run that has ended."""
    FAILED_AFTER_LEAVING = auto()


class GroupSupervisor:
    def __init__(
        self,
        settings: LauncherSettings,
        assignment: Assignment,
        environment: Mapping[str, str],
        watcher: StatusWatcher,
        launcher_id: str,
        *,
        has_leader: bool,
        has_remote_ranks: bool,
    ) -> None:
        """`has_leader` tells whether this launcher runs rank 0 of the group."""
        self.launcher_id, self._has_leader = launcher_id, has_leader
        self._has_remote_ranks, self._has_left = has_remote_ranks, False
        self._settings, self._assignment = settings, assignment
        self._environment, self._watcher = environment, watcher
        self.group = assignment.group
        self.failures, self._starts = FailureHistory(), StartMonitor()
        self.local_failures = FailureHistory()
        """This omits a signal's drain, and in a pool all failures that another machine caused."""
        self.crash_count, self.crash_cause, self.crashed_at = 0, "", 0.0
        """These cover the failures that began on this machine."""
        self.start_seconds: float | None = None
        """The longest time from a start of its ranks until the group had connected."""
        self.health = HealthMonitor(settings.silence_timeout)
        self.replicas = ReplicaMonitor()
        self.program_failure = ""
        """The cause of the last failure, which the timeout of a restart does not replace."""
        self.has_failed_after_run = False
        """It failed after the last step of its run, and no restart has healed since."""
        self.rendezvous: RendezvousClient | None = None
        ranks = assignment.ranks
        if settings.restart_scope is RestartScope.GROUP and len(ranks) < settings.group_size:
            self.rendezvous = RendezvousClient(
                self.group,
                ranks.start // len(ranks),
                settings.group_size // len(ranks),
                is_pooled=settings.pool is not None,
            )
        self._processes: dict[int, ChildProcess] = {}
        self._killed_processes: dict[int, ChildProcess] = {}
        self._recorders: dict[int, ExceptionRecorder] = {}
        self._saved_copies: dict[int, SavedCopyFile] = {}
        # It outlasts a supervision, so that a resumed one still knows that the disk is current.
        self._record_digests = create_memory_file(RECORD_DIGESTS_FILE_NAME) if 0 in ranks else None
        self._raising_rank: int | None = None
        self._leader_port: int | None = None
        self._start_id = ""
        self._is_stopping = self._has_missed_end = False
        self._program_files = {rank: ProgramFile() for rank in ranks}
        self._has_successful_rank = self._has_terminated_rank = False
        self.is_awaiting_signalled_sibling = False
        """It has started no ranks since a SIGTERM to another launcher's rank drained the group."""
        self.is_outcome_pending = False
        """Its ranks have exited, and their output or the job's status is still awaited."""
        self.has_raised = False
        """The last failure was an exception."""
        self._needs_replica = not settings.allows_no_replica
        """No start of its program has opened a Replica yet, and one must."""

    def close(self) -> None:
        for file in self._program_files.values():
            file.close()
        if self._record_digests is not None:
            os.close(self._record_digests)

    def record_rollback(self) -> None:
        self.failures.record_rollback()
        self.local_failures.record_rollback()

    def _read_programs(self) -> list[ProgramState]:
        return [file.read_state() for file in self._program_files.values()]

    @property
    def is_in_loop(self) -> bool:
        return any(each.is_open and each.finished_step is None for each in self._read_programs())

    @property
    def has_ended_loop(self) -> bool:
        return any(each.finished_step is not None for each in self._read_programs())

    @property
    def has_joined_job(self) -> bool:
        """The service may have failed before a status showed the connection."""
        return self.health.has_connected or any(p.is_released for p in self._read_programs())

    @property
    def _has_reached_job(self) -> bool:
        return self.has_joined_job or self.has_ended_loop or self.has_closed_replica

    @property
    def has_refused_loop(self) -> bool:
        """Its restart tried to train beyond the saved step, on which it had closed that Replica."""
        return any(p.refused_after_step == self._watcher.saved_step for p in self._read_programs())

    @property
    def was_released_after_failure(self) -> bool:
        """It failed after its loop, and its restart raised MemberReleased before that loop."""
        is_released = any(each.is_released for each in self._read_programs())
        return self.has_failed_after_run and is_released and not self.has_ended_loop

    @property
    def has_missed_last_run(self) -> bool:
        """Its restart missed the last step of a run, and no program is known to have another."""
        numbers = {each.left_run_number for each in self._read_programs()}
        is_repeated = self.failures.count_at_saved_step > 1
        return self._has_missed_end and is_repeated and self._watcher.run.needed_number in numbers

    @property
    def has_repeated_run(self) -> bool:
        return any(each.has_repeated_run and not each.is_open for each in self._read_programs())

    @property
    def has_closed_replica(self) -> bool:
        """A Replica without steps left can open and close between two statuses."""
        return self.replicas.has_finished or self.has_repeated_run or self.count_left_runs() > 0

    def count_left_runs(self) -> int:
        """Return the number of runs whose last step the current processes no longer need."""
        programs = self._read_programs()
        numbers = [each.left_run_number for each in programs if each.has_left]
        if all(each == ProgramState() for each in programs):  # A wrapper may hide the files.
            numbers = [self.replicas.left_run_number]
        return max((number + 1 for number in numbers if number is not None), default=0)

    def find_program_run(self) -> int:
        """Return the last run that the program has left, trains in, or has opened a Replica for."""
        status = self._watcher.status
        numbers = [
            max(each.left_run_number or 0, each.awaited_run_number, each.trained_run_number)
            for each in self._read_programs()
        ]
        if status and self.is_running and self._watcher.get_group_state(self.group) in EPOCH_STATES:
            numbers.append(status.run_number)
        return max(numbers, default=0)

    def list_trained_steps(self) -> list[int]:
        return [p.trained_step for p in self._read_programs() if p.trained_step is not None]

    def count_retryable_ranks(self) -> int:
        """Return the rank count if the last failure may have been between two Replicas.

        A second failure at one step is final, and a stopped program would train beyond its stop.
        """
        is_retryable = (
            self.is_restartable
            and not (self._has_successful_rank or self.is_drained)
            and self.failures.count_at_saved_step == 1
            and all(
                each.finished_step is not None and not each.is_stopped
                for each in self._read_programs()
            )
        )
        return len(self._assignment.ranks) if is_retryable else 0

    def count_late_ranks(self) -> int:
        """Return the rank count if the program is starting, or has failed before its loop's end."""
        has_ended = self.has_ended_loop or self._has_successful_rank or self.is_drained
        is_late = not (has_ended or (self.is_running and self.has_opened_replica))
        return len(self._assignment.ranks) if is_late else 0

    def list_idle_members(self) -> list[tuple[int, int]]:
        """Return each group and rank of this supervisor, unless the whole group is connected."""
        is_connected = self._watcher.get_group_state(self.group) in CONNECTED_STATES
        return [] if is_connected else [(self.group, rank) for rank in self._assignment.ranks]

    def get_program_phase(self) -> ProgramPhase:
        programs = self._read_programs()
        has_closed = any(p.closed_replica_count and not p.is_open for p in programs)
        has_exited = any(
            p.exited.done() and not p.exited.result() for p in self._processes.values()
        )
        if not self.is_running:
            return "starting"
        if has_closed or has_exited:
            return "closed"
        if all(each == ProgramState() for each in programs):  # A wrapper may hide the files.
            is_open = self.health.has_connected
            return "closed" if self.replicas.has_finished else "open" if is_open else "starting"
        return "open" if all(each.is_open for each in programs) else "starting"

    @property
    def is_running(self) -> bool:
        return bool(self._processes)

    @property
    def is_waiting_for_peers(self) -> bool:
        """Whether its ranks can do no more until other ranks of its group start."""
        is_connected = self._watcher.get_group_state(self.group) in CONNECTED_STATES
        if not self.is_running:
            return self.rendezvous is not None and not is_connected
        has_peers = len(self._assignment.ranks) < self._settings.group_size
        return has_peers and not is_connected and all(p.is_open for p in self._read_programs())

    @property
    def has_opened_replica(self) -> bool:
        state = self._watcher.get_group_state(self.group)
        is_previous_state = state == "finished" and self.has_failed_after_run
        return (
            self.health.has_connected
            or any(each.finished_step is not None for each in self._read_programs())
            or not (state == "absent" or is_previous_state)
        )

    @property
    def is_restartable(self) -> bool:
        """False once another launcher of the group has finished."""
        return not (self.rendezvous and self.rendezvous.is_last_round)

    @property
    def _is_finished(self) -> bool:
        return self._watcher.is_job_finished or not self.is_restartable

    @property
    def is_failure_final(self) -> bool:
        """Whether the last failure calls for no restart, unless the programs have another run."""
        watcher = self._watcher
        # A start that has timed out gets twice the time, for as long as the closing groups wait.
        is_repeated = self.failures.count_at_saved_step > 1 and not self._starts.has_timed_out
        if not self._is_finished:
            is_last_step = self.failures.saved_step == watcher.saved_step
            return self.has_missed_last_run or (
                is_repeated
                and is_last_step
                and self.count_left_runs() > (watcher.run.run_number or 0)
            )
        # The closing groups wait for one restart. After a close, it would start another run.
        return (
            is_repeated or self._has_missed_end or self._has_left_run or self.has_failed_after_run
        )

    @property
    def _has_left_run(self) -> bool:
        is_listed = self._watcher.get_group_state(self.group) == "finished"
        has_closed = is_listed or self.replicas.has_finished or self.count_left_runs() > 0
        return (has_closed or not self.is_restartable) and not self._has_missed_end

    @property
    def _is_drain_confirmed(self) -> bool:
        status = self._watcher.status
        if status and self.group in status.drained_groups and self.has_joined_job:
            return True
        return any(each.is_drain_confirmed for each in self._read_programs())

    @property
    def _has_signalled_sibling(self) -> bool:
        """A rank of another launcher has received SIGTERM, and no rank of this one has."""
        status, programs = self._watcher.status, self._read_programs()
        if not (self.rendezvous and status and self.group in status.signalled_groups):
            return False
        if self._has_terminated_rank:  # The signal arrived after its Replica had closed.
            return False
        # A wrapper may hide the files.
        return not any(each.is_signalled or each == ProgramState() for each in programs)

    @property
    def is_drained(self) -> bool:
        """Whether a drain has ended this launcher's part of the group for good."""
        return self._is_drain_confirmed and not self._has_signalled_sibling

    @property
    def was_released_in_loop(self) -> bool:
        """Whether its ranks left before the loop's end on purpose, as in a drain."""
        is_released = self.is_drained or any(each.is_released for each in self._read_programs())
        has_failed = self._has_missed_end or self.has_failed_after_run
        return is_released and not (self.has_ended_loop or has_failed)

    @property
    def _were_programs_interrupted(self) -> bool:
        """Whether each rank was released inside its loop, or when it opened a further Replica."""
        return all(p.is_released and p.finished_step is None for p in self._read_programs())

    def _find_unreleased_rank(self) -> int | None:
        """Return a rank that hangs after its drained leader's exit, which no service detects."""
        for rank, process in self._processes.items():
            program = self._program_files[rank].read_state()
            is_in_loop = program.is_open and program.finished_step is None
            is_overdue = self.health.has_state_timed_out("finished", program.extended_until)
            if is_in_loop and is_overdue and not (program.is_released or process.exited.done()):
                return rank
        return None

    def _record_replica_state(self) -> None:
        watcher = self._watcher
        if self.health.has_connected:
            state = watcher.get_group_state(self.group)
            self.replicas.record_state(state, watcher.saved_step, watcher.run.run_number)
            if self.replicas.reached_step is not None:
                self.has_failed_after_run = False

    def _log_event(self, level: int, text: str) -> None:
        logger.log(level, "group %d: %s", self.group, text, extra={"group": self.group})

    async def supervise_ranks(self) -> Outcome:
        """Restart the ranks until they exit with code 0. Cancelling this kills them."""
        async with AsyncExitStack() as stack:
            for rank in self._assignment.ranks:
                self._saved_copies[rank] = stack.enter_context(closing(SavedCopyFile()))
            return await self._restart_until_done()

    async def resume_supervision(self) -> Outcome:
        """Handle the last failure again, now that a later run needs the group."""
        if outcome := self._find_final_outcome("it failed before this run"):
            return outcome
        self._log_event(logging.WARNING, "restarting, since the job continues with another run")
        return await self.supervise_ranks()

    async def restart_for_checkpoint(self) -> Outcome:
        """The program rejoins its ended run, so it trains no further."""
        self._log_event(logging.WARNING, "restarting, since the last step has no checkpoint")
        return await self.supervise_ranks()

    async def _restart_until_done(self) -> Outcome:
        if self._watcher.get_group_state(self.group) in CONNECTED_STATES:
            self._log_event(logging.WARNING, "another launcher or process already runs this group")
        while not self._is_stopping:
            started_at, crash_count = time.monotonic(), self.crash_count
            cause = await self._run_ranks() or await self._find_eviction()
            await self._record_repetition()
            self._record_opening()
            if cause and self._is_restart_planned:
                await self._watcher.refresh_status()
                if self._is_stopping or self.is_drained:
                    break
                self.is_outcome_pending = False
                cause = "a rollback has returned to an earlier loop"
                self.failures.record_eviction(f"in group {self.group}, {cause}")
                self._log_event(logging.INFO, f"restarting, since {cause}")
                continue
            if await self._is_evicted_from_pool_group():
                await self._record_failure_position()
                self.is_outcome_pending = False
                cause = cause or "its ranks were released from an unfinished run without a drain"
                self.failures.record_eviction(f"in group {self.group}, {cause}")
                self._log_event(logging.WARNING, f"{cause}; restarting")
                await asyncio.sleep(FIRST_BACKOFF_SECONDS)
                continue
            if cause is None:
                await self._report_success()
                self._check_replica_use()
                return Outcome.SUCCEEDED
            if self._is_stopping:
                break
            await self._record_failure_position()
            self.is_outcome_pending = False
            has_crashed = self.crash_count > crash_count
            backoff = self._record_failure(cause, time.monotonic() - started_at, has_crashed)
            if not (self._starts.has_timed_out and self.program_failure):
                self.program_failure = self.failures.last_cause
            if outcome := self._find_final_outcome(cause):
                return outcome
            self._log_event(logging.WARNING, f"{cause}; restarting in {backoff:g} s")
            await asyncio.sleep(backoff)
        return Outcome.STOPPED

    def _record_failure(self, cause: str, run_seconds: float, has_crashed: bool) -> float:
        """Return the seconds to wait before the restart."""
        exception = self._describe_exception()
        kind, text = parse_failure_kind(exception), f"in group {self.group}, {cause}{exception}"
        if self._settings.pool and kind is FailureKind.DUPLICATE:
            # The pool has replaced this machine, whose launcher has yet to reach the service.
            self.crash_count -= has_crashed
            self.failures.record_eviction(text)
            return DUPLICATE_RETRY_SECONDS
        failure = (text, run_seconds, self._watcher.saved_step, kind)
        is_signalled = self._is_drain_confirmed and self._has_signalled_sibling
        self.is_awaiting_signalled_sibling = is_signalled and not has_crashed
        is_foreign = is_signalled or self._was_drained_by_sibling or self._may_blame_sibling(cause)
        if has_crashed or kind is not FailureKind.OTHER or not is_foreign:
            self.local_failures.record_failure(*failure)
        return self.failures.record_failure(*failure)

    @property
    def _was_drained_by_sibling(self) -> bool:
        """Another launcher of the group has stopped, and the service has released these ranks."""
        has_stopped_sibling = self.rendezvous is not None and self.rendezvous.has_stopped_sibling
        return has_stopped_sibling and all(each.is_released for each in self._read_programs())

    def _may_blame_sibling(self, cause: str) -> bool:
        """A pool replaces a faulty machine, for which the group's other launchers must wait.

        Each of them sees a hang of the group, which is the program's if no group is connected.
        """
        if not (self._settings.pool and self.rendezvous):
            return False
        round_end = self.rendezvous.round_end
        is_announced = round_end is not None and cause == round_end.reason
        return is_announced or bool(self._watcher.get_all_states() & CONNECTED_STATES)

    @property
    def _is_restart_planned(self) -> bool:
        """Its exit is no failure, and counts toward no limit."""
        round_end = self.rendezvous.round_end if self.rendezvous else None
        is_announced = round_end is not None and round_end.is_restart_planned
        return is_announced or any(each.needs_restart for each in self._read_programs())

    def _record_opening(self) -> None:
        if self._needs_replica:
            programs = self._read_programs()
            has_opened = any(p.is_open or p.closed_replica_count or p.is_released for p in programs)
            self._needs_replica = not (has_opened or self.has_opened_replica)

    def _lacks_replica(self) -> bool:
        """Return whether its program has never opened a Replica, in a job of several groups."""
        self._record_opening()
        status = self._watcher.status
        is_needed = not (self._is_stopping or self._watcher.is_job_finished)
        return self._needs_replica and is_needed and status is not None and status.group_count > 1

    def _check_replica_use(self) -> None:
        if self._lacks_replica():
            raise ConfigurationError(
                f"the program of group {self.group} exited with code 0 without opening a Replica, "
                "so anything that it trained is a separate model, which no other group shares; "
                "port it to a Replica or a framework class of epochfence, or pass "
                "--allow-no-replica if it trains nothing"
            )

    def _warn_without_replica(self, seconds: float) -> None:
        if self._lacks_replica():
            self._log_event(
                logging.WARNING,
                f"its program has opened no Replica in {seconds:.0f} s; until it does, it shares "
                "no model with the other groups, and its exit will fail the job",
            )

    async def _record_repetition(self) -> None:
        run, count = self._watcher.run, self.count_left_runs()
        if (
            count
            and not self._is_stopping
            and (self.failures.total_count or run.run_number is None)
        ):
            await self._watcher.refresh_status()
            run.record_repetition(count - 1)

    async def _report_success(self) -> None:
        if self._is_stopping:
            return
        if not self.replicas.has_finished:
            await self._watcher.refresh_status()
        self._record_replica_state()
        is_signalled = any(each.is_signalled for each in self._read_programs())
        # The end of a run is also that of a stage, after which the program may have another.
        is_replaceable = is_signalled and (
            self._were_programs_interrupted or not self._watcher.is_job_finished
        )
        if self.rendezvous and self.replicas.has_finished and not is_replaceable:
            self.rendezvous.announce_finish()

    async def _record_failure_position(self) -> None:
        self._watcher.run.skip_runs(self.find_program_run())
        await self._watcher.refresh_status()
        self._record_replica_state()
        replicas = self.replicas
        self.has_raised = bool(self._describe_exception())
        programs = self._read_programs()
        has_closed = replicas.has_finished or any(each.has_left for each in programs)
        is_after_loop = any(each.finished_step == self._watcher.saved_step for each in programs)
        self.has_failed_after_run |= (has_closed or is_after_loop) and not self._has_missed_end
        is_open = self.health.has_connected and not (has_closed or self._has_missed_end)
        if is_open and self._watcher.is_job_finished:
            # A group that has left the run and is not `finished` has opened another Replica.
            defaults: dict[int, int | None] = {self.group: replicas.left_run_number}
            count = await self._watcher.count_left_runs(self._settings.data_directory, defaults)
            self._watcher.run.skip_runs(count)

    async def _find_eviction(self) -> str | None:
        """Return why ranks that exited with code 0 must wait for another launcher's replacement."""
        watcher = self._watcher
        if self._is_stopping or not (self._has_remote_ranks and self.has_joined_job):
            return None
        await watcher.refresh_status()
        # A signal may drain the group before any status has shown its connection.
        if not (self.health.has_connected or self._has_signalled_sibling):
            return None
        has_left = self._has_left or watcher.has_group_left(self.group) or self.is_drained
        has_left = has_left and not self._has_signalled_sibling
        # The run may have ended since the sibling's drain, and the program may have another.
        has_stopped_sibling = self.rendezvous is not None and self.rendezvous.has_stopped_sibling
        was_interrupted = (
            (has_stopped_sibling or self._has_signalled_sibling)
            and self.is_restartable
            and self._were_programs_interrupted
        )
        if has_left or watcher.is_surplus(self.group):
            return None
        if self._is_finished and not was_interrupted:
            return None
        return "its ranks left an unfinished run with those of another launcher"

    async def _is_evicted_from_pool_group(self) -> bool:
        """Return whether the ranks ended because another machine left the group.

        A launcher that reaches no service stops its ranks by SIGTERM. That looks like a drain to
        the others, or they hear of it late, so only an undisputed drain ends a pool's launcher.
        """
        if self._is_stopping or self._settings.pool is None or self._raising_rank is not None:
            return False
        rendezvous = self.rendezvous
        is_released = any(
            each.is_released and not each.has_missed_run_end for each in self._read_programs()
        )
        if not (is_released or (rendezvous and rendezvous.has_stopped_sibling)):
            return False
        await self._watcher.refresh_status()
        if self._is_stopping or self._is_finished or self._watcher.is_surplus(self.group):
            return False
        return bool(rendezvous and rendezvous.has_stopped_sibling) or not self.is_drained

    def _describe_exception(self) -> str:
        """Return a suffix for the cause of the last failure, whose output must be flushed."""
        if self._raising_rank is None:
            return ""
        exception = self._recorders[self._raising_rank].last_exception
        return f" after {exception}" if exception else ""

    def _find_final_outcome(self, cause: str) -> Outcome | None:
        watcher, max_restarts = self._watcher, self._settings.max_restarts
        if self.failures.is_memory_fault_possible:
            self._log_event(logging.ERROR, f"{cause}; not restarting, since its state has changed")
            return Outcome.ABANDONED
        # The job may have finished since the drain, but the program has not reached its end.
        is_drained_early = self.is_drained and any(
            each.finished_step is None for each in self._read_programs()
        )
        if self.is_failure_final and (self.has_raised or not is_drained_early):
            reason = "its loop was refused" if self.has_refused_loop else "the job has finished"
            self._log_event(logging.WARNING, f"{cause}; not restarting, since {reason}")
            return Outcome.FAILED_AFTER_LEAVING if self._has_left_run else Outcome.MISSED_RUN_END
        if self.is_drained:
            self._log_event(logging.WARNING, f"{cause}; not restarting, since it was drained")
            return Outcome.STOPPED
        # The job may need the stripes of a surplus group that it has accepted.
        # A stalled service may be superseded, and so have missed a growth.
        is_stalled = watcher.status is not None and watcher.status.stall_kind is not None
        if watcher.is_surplus(self.group) and not (self.health.has_connected or is_stalled):
            self._log_event(
                logging.WARNING, f"{cause}; not restarting, since it is outside the job"
            )
            return Outcome.STOPPED
        if self.failures.lacks_shared_memory:
            self._log_event(logging.ERROR, f"{cause}; not restarting, since /dev/shm is too small")
            return Outcome.ABANDONED
        if max_restarts is not None and self.local_failures.total_count > max_restarts:
            self._log_event(logging.ERROR, f"{cause}; --max-restarts={max_restarts} is reached")
            return Outcome.ABANDONED
        return None

    def _find_close_position(self, program: ProgramState) -> ClosePosition | None:
        """Return the program's last close, unless a saved step or another run has followed it."""
        status = self._watcher.status
        positions = filter(None, (program.close_position, program.previous_close_position))
        position = max(
            positions, key=lambda each: (each.replica_index, each.final_step), default=None
        )
        if position is None or status is None:
            return None
        has_ended = status.run_number < status.ended_run_count
        is_last_run = has_ended or status.run_number == program.left_run_number
        return position if is_last_run and position.final_step == self._watcher.saved_step else None

    async def _run_ranks(self) -> str | None:
        """Run the ranks once. Return the cause of the failure, or None."""
        self.health = HealthMonitor(self._settings.silence_timeout)
        self.replicas = ReplicaMonitor()
        self._raising_rank, self._has_left, self._has_missed_end = None, False, False
        self._has_terminated_rank = False
        if self.rendezvous:  # The start may fail before it joins the next round.
            self.rendezvous.round_end = None
        for file in self._program_files.values():
            file.reset_state(self._find_close_position(file.read_state()))
        async with AsyncExitStack() as stack:
            try:
                await self._wait_for_killed_ranks()
                master = await self._agree_on_master(stack)
                self.is_awaiting_signalled_sibling = False
                self._start_id = self._create_start_id()
                for rank in self._assignment.ranks:
                    self._processes[rank] = await self._start_rank(rank, master, stack)
                pids = ", ".join(f"rank {r} (pid {p.pid})" for r, p in self._processes.items())
                self._log_event(logging.INFO, f"started {pids}")
                cause = await self._wait_for_failure()
            except ConfigurationError as error:
                if not self.failures.total_count:
                    raise
                cause = str(error)  # The command and --port-range were valid at the first start.
            finally:
                codes = {p.exited.result() for p in self._processes.values() if p.exited.done()}
                self._has_successful_rank, self.is_outcome_pending = 0 in codes, True
                self._has_terminated_rank = not SIGTERM_EXIT_CODES.isdisjoint(codes)
                programs = self._read_programs()
                has_left = any(each.has_left for each in programs)
                self._has_missed_end = not has_left and any(p.has_missed_run_end for p in programs)
                self._signal_ranks(signal.SIGKILL)
                self._killed_processes |= self._processes
                self._processes.clear()
            if self._has_missed_end:  # The program may have another run, which needs the group.
                cause = cause or "it missed the last step of its run"
            if cause and self.rendezvous:
                self.rendezvous.leave_round(is_restart_planned=self._is_restart_planned)
            return cause

    async def _wait_for_killed_ranks(self) -> None:
        """A rank whose disk hangs keeps its directory's lock, on which every restart would fail."""
        directories = dict(zip(self._assignment.ranks, self.list_rank_directories(), strict=True))
        for rank, process in self._killed_processes.items():
            if process.has_live_processes():
                text = f"the killed rank {rank} has not exited, as when its disk hangs"
                self._log_event(logging.WARNING, text)
            while process.has_live_processes():
                if not await asyncio.to_thread(is_directory_locked, directories[rank]):
                    break
                await asyncio.sleep(CHECK_SECONDS)
        self._killed_processes.clear()

    async def _agree_on_master(self, stack: AsyncExitStack) -> Address | None:
        settings, master = self._settings, None
        if settings.restart_scope is RestartScope.RANK:
            return None
        if self._assignment.ranks.start == 0:
            host = LOOPBACK_HOST
            if self.rendezvous:
                quorum = self._watcher.quorum
                finder = LocalHostFinder(quorum, settings.token, settings.advertise_host)
                host = await finder.wait_for_host_async()
            reservation = stack.enter_context(reserve_port(settings.ports))
            master = Address(host, reservation.getsockname()[1])
            status, self._leader_port = self._watcher.status, None
            if status and needs_leader_port(settings, status.group_count):
                self._leader_port = stack.enter_context(reserve_port(settings.ports)).getsockname()[
                    1
                ]
        if self.rendezvous is None:
            return master
        self._log_event(logging.INFO, "waiting for the group's other launchers")
        async with self._vote_in_background():
            start = await self.rendezvous.join_round(master, self._leader_port)
        # The launchers of a round share one id, so each may drain that round and no other.
        self.launcher_id = f"{start.round_id:016x}"
        self._leader_port = start.leader_port
        return start.master

    def _create_start_id(self) -> str:
        if self._settings.restart_scope is RestartScope.RANK:
            return ""
        # Launchers that share a round have its id, but may have different restart counts.
        suffix = "" if self.rendezvous else f"-{secrets.token_hex(4)}"
        return self.launcher_id + suffix

    def _vote_in_background(self) -> AbstractAsyncContextManager[None]:
        if self._record_digests is None:
            return nullcontext()
        paths = (self.list_rank_directories()[0], get_descriptor_path(self._record_digests))
        voter = GroupVoter(self._watcher, self.group, self._settings.group_size, *paths)
        return voter.vote_in_background()

    async def _start_rank(
        self, rank: int, master: Address | None, stack: AsyncExitStack
    ) -> ChildProcess:
        settings, prefix = self._settings, f"[group {self.group} rank {rank}] "
        variables = create_rank_environment(
            settings, self._assignment, rank, master, self.failures.total_count, self.launcher_id
        )
        variables["EPOCHFENCE_QUORUM"] = ",".join(map(str, self._watcher.quorum))
        variables["EPOCHFENCE_START_ID"] = self._start_id
        variables["EPOCHFENCE_LEADER_PORT"] = str(self._leader_port or "")
        variables["EPOCHFENCE_LEADER_HOST"] = master.host if master and self.rendezvous else ""
        is_whole_job = not (settings.quorum or settings.groups)
        variables["EPOCHFENCE_EXCLUSIVE_QUORUM"] = (
            variables["EPOCHFENCE_QUORUM"] if is_whole_job else ""
        )
        path = "" if self._record_digests is None else get_descriptor_path(self._record_digests)
        variables["EPOCHFENCE_RECORD_DIGESTS"] = str(path)
        variables["EPOCHFENCE_PROGRAM_FILE"] = str(self._program_files[rank].path)
        await self._saved_copies[rank].fence_previous_process()
        variables["EPOCHFENCE_SAVED_COPY"] = str(self._saved_copies[rank].path)
        self._recorders[rank] = ExceptionRecorder(
            create_line_writer(STDERR, "" if settings.prefix_mode is PrefixMode.NONE else prefix)
        )
        process = start_process(
            settings.command,
            {**self._environment, **variables},
            create_line_writer(STDOUT, prefix if settings.prefix_mode is PrefixMode.ALL else ""),
            self._recorders[rank].record_lines,
        )
        return await stack.enter_async_context(process)

    def _record_crash(self, cause: str) -> str:
        self.crash_count += 1
        self.crash_cause, self.crashed_at = cause, time.monotonic()
        return cause

    async def _wait_for_failure(self) -> str | None:
        watcher, started_at = self._watcher, time.monotonic()
        complete_at, warn_at = started_at, started_at + NO_REPLICA_WARNING_SECONDS
        exit_deadline, silence_timeout = math.inf, self._settings.silence_timeout
        voting_at = started_at
        self._starts.record_start(started_at)
        while True:
            running = [p.exited for p in self._processes.values() if not p.exited.done()]
            round_end = self.rendezvous.round_end if self.rendezvous else None
            # A rank that fails after the group has left must not interrupt its siblings' output.
            is_finished = self._is_finished
            if not (running and is_finished and watcher.get_group_state(self.group) == "finished"):
                for rank, process in self._processes.items():
                    if process.exited.done() and (exit_code := process.exited.result()):
                        if exit_code == UNCAUGHT_EXCEPTION_EXIT_CODE:
                            self._raising_rank = rank
                        cause = f"rank {rank} {describe_exit(exit_code)}"
                        is_crash = not (round_end or self._is_restart_planned)
                        return self._record_crash(cause) if is_crash else cause
            if not running:
                return round_end.reason if round_end and not is_finished else None
            if round_end and is_finished and self.is_restartable and not self._has_reached_job:
                return round_end.reason  # The closing groups would wait for an incomplete group.
            if round_end and not (round_end.is_draining or is_finished):
                # Drained ranks exit by themselves, and a sibling launcher may only be faster.
                exit_deadline = min(exit_deadline, time.monotonic() + silence_timeout)
                programs = self._read_programs()
                is_exiting = self._is_drain_confirmed or all(p.is_released for p in programs)
                if not is_exiting or time.monotonic() > exit_deadline:
                    return round_end.reason
            if watcher.requested_at > started_at + STALE_STATUS_SECONDS:
                state = watcher.get_group_state(self.group)
                if state in CONNECTED_STATES and not self.health.has_connected:
                    seconds = watcher.requested_at - started_at
                    self.start_seconds = max(self.start_seconds or 0.0, seconds)
                if fault := self.health.find_fault(state, watcher.requested_at):
                    return fault if self._has_remote_ranks else self._record_crash(fault)
                self._record_replica_state()
                # A restarted service also lists a program that has closed its Replica as absent.
                if self.health.is_reconnection_overdue and await self._has_open_replica():
                    return f"it did not reconnect within {silence_timeout:g} s"
                if self.health.has_connected and state == "finished":
                    self._has_left = watcher.has_group_left(self.group)
                if self._is_drain_confirmed and (hung_rank := self._find_unreleased_rank()):
                    return f"rank {hung_rank} was still in a step --silence-timeout after its drain"
            if not self._withholds_vote:
                voting_at = time.monotonic()
            elif time.monotonic() - voting_at > silence_timeout and self._is_vote_needed:
                return f"it lacked a rank for {silence_timeout:g} s, while the job needed its vote"
            if fault := await self._find_start_hang():
                return fault
            if time.monotonic() > warn_at:
                warn_at += 10 * NO_REPLICA_WARNING_SECONDS
                self._warn_without_replica(time.monotonic() - started_at)
            has_exited_rank = len(running) < len(self._processes)
            if not has_exited_rank or watcher.get_group_state(self.group) != "starting":
                complete_at = time.monotonic()
            elif (
                not self._is_stopping
                and watcher.requested_at > complete_at + INCOMPLETE_GROUP_SECONDS
            ):
                self._log_event(logging.INFO, "draining, since a rank left before the group formed")
                await self.drain_ranks(self._settings.drain_timeout)
            await asyncio.wait(running, timeout=CHECK_SECONDS, return_when=asyncio.FIRST_COMPLETED)

    @property
    def _is_vote_needed(self) -> bool:
        status = self._watcher.status if self._watcher.has_recent_status else None
        return status is None or status.stall_kind in ("recovering", "unconfirmed_epoch")

    @property
    def _withholds_vote(self) -> bool:
        """An incomplete group's leader sends no vote, which a takeover or an epoch may need."""
        if self.rendezvous is None or self._is_finished:
            return False
        if self._watcher.has_recent_status:
            # A sibling whose launcher is connected may only be slow, as between two stages.
            is_sibling_lost = self.rendezvous.has_missing_launcher
            return is_sibling_lost and self.is_in_loop and self.is_waiting_for_peers
        return any(each.has_lost_rank and each.is_open for each in self._read_programs())

    async def _find_start_hang(self) -> str | None:
        now, programs = time.monotonic(), self._read_programs()
        if self.health.has_connected or all(p.is_open or p.closed_replica_count for p in programs):
            self._starts.record_opening(now)
        if not self._starts.is_overdue(now):
            return None
        # A wrapper may hide the program files, but not the locks on the data directories.
        if await asyncio.to_thread(all, map(is_directory_locked, self.list_rank_directories())):
            self._starts.record_opening(now)
            return None
        return self._starts.record_timeout(now)

    async def _has_open_replica(self) -> bool:
        """If a wrapper hides the program file, the lock on the data directory shows it."""
        if any(each.is_open for each in self._read_programs()):
            return True
        return await asyncio.to_thread(any, map(is_directory_locked, self.list_rank_directories()))

    def find_leader_directory(self) -> Path | None:
        return self.list_rank_directories()[0] if 0 in self._assignment.ranks else None

    def list_rank_directories(self) -> list[Path]:
        root = self._settings.data_directory or get_default_directory(self._watcher.quorum)
        return [get_rank_directory(root, self.group, rank) for rank in self._assignment.ranks]

    def _signal_ranks(self, signal_number: int) -> None:
        for process in self._processes.values():
            process.send_signal(signal_number)

    async def drain_ranks(self, timeout: float | None, *, drains_launcher: bool = False) -> None:
        """Make the ranks exit at a step boundary, and restart them no more.

        The service drains the group. A scheduler may already have signalled the members, and a
        second SIGTERM would end them at once, so only groups that it cannot drain get one.
        """
        self._is_stopping = True
        if self.rendezvous:
            if self.rendezvous.is_refused:  # A drain could reach the replacement's group.
                self._signal_ranks(signal.SIGKILL)
                return
            self.rendezvous.announce_stop()
        if not self.is_running:
            return
        answer = None
        await self._watcher.refresh_status()
        is_reachable = time.monotonic() - self._watcher.requested_at < REQUEST_TIMEOUT_SECONDS
        if is_reachable:
            with suppress(RefusedError):
                command = Drain(self.group, True, self.launcher_id, drains_launcher=drains_launcher)
                answer = await self._watcher.send_command(command, timeout)
        result = answer if isinstance(answer, CommandResult) else CommandResult(False, "")
        if result.is_successful:
            return
        if result.is_foreign_group:
            await self._stop_ranks_of_foreign_group()
        elif not self._has_drained_by_own_signal:
            self._signal_ranks(signal.SIGTERM)

    @property
    def _has_drained_by_own_signal(self) -> bool:
        """A second SIGTERM would kill these ranks in their cleanup."""
        programs = self._read_programs()
        return any(p.is_signalled for p in programs) and any(p.is_released for p in programs)

    async def request_drain(self) -> None:
        """Repeat a drain without force until the service has completed it."""
        while not self.is_drained:
            if self.is_running and self.health.has_connected:
                with suppress(RefusedError):
                    await self._watcher.send_command(Drain(self.group), None)
            await asyncio.sleep(DRAIN_RETRY_SECONDS)

    async def abort_step(self) -> None:
        """Return once the service has released the group on the last saved step, or has refused."""
        if self.is_running and self._watcher.has_recent_status:
            with suppress(RefusedError):
                command = Drain(self.group, True, self.launcher_id, aborts_step=True)
                await self._watcher.send_command(command, None)

    async def _stop_ranks_of_foreign_group(self) -> None:
        """Stop the ranks of a group whose connected rank 0 has another launcher id.

        This launcher is a duplicate, or runs only higher ranks with `--restart-scope rank`.
        """
        await asyncio.sleep(OWN_DRAIN_SECONDS)
        await self._watcher.refresh_status()
        if self._watcher.get_group_state(self.group) not in CONNECTED_STATES - {"draining"}:
            return
        if not self._has_leader:
            self._signal_ranks(signal.SIGTERM)
        elif 0 in self._processes:
            # With `--restart-scope rank`, a higher rank may have joined the other rank 0, and
            # would drain it.
            self._processes[0].send_signal(signal.SIGTERM)

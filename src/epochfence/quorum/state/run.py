"""The start and the end of a run."""

import math
from enum import Enum, auto

from msgspec.structs import replace

from epochfence.protocol.records import NO_STEP, CommitRecord
from epochfence.protocol.service_messages import Stop


class RunStart:
    """The state of `quorum.initial_state`."""

    def __init__(self) -> None:
        self.first_position_at = math.inf
        self.restore_requested_at = -math.inf
        self.requires_all_groups = False
        """The initial states were ambiguous, so a subset of the groups must not start the job."""

    def record_position(self, now: float) -> None:
        self.first_position_at = min(self.first_position_at, now)

    def record_restore_request(self, now: float) -> None:
        self.restore_requested_at = now

    def record_ambiguity(self) -> None:
        self.requires_all_groups = True


class RunPhase(Enum):
    RUNNING = auto()
    STOPPING = auto()
    """The run ends at the next step boundary, or as soon as the job stalls."""
    ENDED = auto()
    """The last commit has `is_final`."""


class RunEvent(Enum):
    STOP_REQUEST = auto()
    END = auto()
    NEXT_START = auto()


_TRANSITIONS = {
    (RunPhase.RUNNING, RunEvent.STOP_REQUEST): RunPhase.STOPPING,
    (RunPhase.STOPPING, RunEvent.END): RunPhase.ENDED,
    (RunPhase.STOPPING, RunEvent.NEXT_START): RunPhase.RUNNING,  # No group of the run is left.
    (RunPhase.ENDED, RunEvent.NEXT_START): RunPhase.RUNNING,
}
"""No other event may occur in a phase. The commit records each END and NEXT_START."""


class RunEnd:
    """The state of `quorum.runs` and `quorum.stopping`."""

    def __init__(self) -> None:
        self.number = 0
        """The current run."""
        self.first_number = 0
        """The first run that had not ended before this term."""
        self.phase = RunPhase.RUNNING
        self.stop = Stop()
        """The leaders of the run get this message, which follows from `phase`."""
        self.completed_step: int | None = None
        """The saved step at which a program closed its Replica after its final step."""
        self.closed_step = NO_STEP
        """The highest final step of the run's closed Replicas, even if their closes end nothing."""
        self.admits_later_runs = False

    @property
    def has_ended(self) -> bool:
        return self.phase is RunPhase.ENDED

    @property
    def is_stop_pending(self) -> bool:
        return self.phase is RunPhase.STOPPING

    @property
    def is_running(self) -> bool:
        return self.phase is RunPhase.RUNNING

    def has_run_ended(self, number: int | None) -> bool:
        return number is not None and number < self.number + self.has_ended

    def may_step(self, number: int | None) -> bool:
        """Return whether a group of run `number` may enter an epoch."""
        if number is None or self.has_run_ended(number):
            return False
        return number == self.number or self.admits_later_runs

    def recover_run(self, commit: CommitRecord) -> None:
        self.number, self.first_number = commit.run_number, commit.run_number + commit.is_final
        if commit.is_final:
            self.request_stop()
            self.end_run(commit.value.step)
            self.completed_step = None if commit.is_stopped else commit.value.step

    def _handle_event(self, event: RunEvent, stop: Stop) -> None:
        self.phase, self.stop = _TRANSITIONS[self.phase, event], stop

    def request_stop(self) -> None:
        self._handle_event(RunEvent.STOP_REQUEST, Stop(is_requested=True))
        self.admits_later_runs = False

    def end_run(self, step: int) -> None:
        self._handle_event(RunEvent.END, Stop(is_requested=True, step=step))

    def start_next_run(self) -> None:
        self._handle_event(RunEvent.NEXT_START, Stop())
        self.number, self.completed_step, self.closed_step = self.number + 1, None, NO_STEP

    def publish_number(self) -> None:
        if self.stop.run_number is None:
            self.stop = replace(self.stop, run_number=self.number)

    def set_ended_groups(self, group_ids: frozenset[int]) -> None:
        if self.is_running and group_ids != self.stop.ended_groups:
            self.stop = replace(self.stop, ended_groups=group_ids)

    def record_completion(self, step: int) -> None:
        self.completed_step = step

    def record_closed_step(self, step: int) -> None:
        self.closed_step = max(self.closed_step, step)

    def set_later_run_admission(self, is_admitted: bool) -> None:
        self.admits_later_runs = is_admitted


class GroupRun:
    """The relation of one leader process to the job's runs."""

    def __init__(self) -> None:
        self.number: int | None = None
        """None until its first report is evaluated."""
        self.stages: tuple[str, ...] = ()
        """This is `Report.stages` of the last report."""
        self.announced_stage_end = math.inf
        """This is the step of the last EndStage in the current session."""
        self.known_stop: Stop | None = None
        """What the leader knows. None until the current session's report is evaluated."""
        self.has_requested_stop = self.has_requested_drain = self.is_drained_by_signal = False
        self.needs_restart = False
        """It leaves only to repeat an earlier loop of its program."""
        self.has_closed = False
        """Its program has closed the Replica, and so takes no further part in the run."""
        self.has_completed_stage = False
        """Its close may be that of the current stage, whose end must not reach its next Replica."""
        self.has_reached_end = False
        """Its run has ended, and so has its iteration."""
        self.is_launcher_stopping = self.is_drain_confirmed = False
        self.learner_iteration_count = 0
        """The `iter_steps` calls that its heal has ended since it was last in an epoch."""
        self.active_at = -math.inf
        """When such a call ended, or the program last extended its deadline."""
        self._finished_step = NO_STEP

    @property
    def is_self_drained(self) -> bool:
        """Such a program may have left its loop by `break`, and work for any time."""
        return self.has_requested_drain and not (
            self.is_drain_confirmed or self.is_drained_by_signal
        )

    def record_stage_end(self, step: int) -> None:
        self.announced_stage_end = step

    def record_report(self, stages: tuple[str, ...]) -> None:
        self.stages, self.announced_stage_end = stages, math.inf
        self.known_stop, self.has_reached_end = None, False

    def record_learner_iteration(self, step: int, now: float) -> None:
        if step != self._finished_step:
            self.learner_iteration_count += 1
            self._finished_step, self.active_at = step, now

    def record_extension(self, now: float) -> None:
        self.active_at = now

    def reset_learner_iterations(self) -> None:
        self.learner_iteration_count, self._finished_step = 0, NO_STEP

    def assign_run(self, number: int) -> None:
        self.number = number

    def record_known_stop(self, stop: Stop) -> None:
        self.known_stop = stop

    def record_stop_request(self) -> None:
        self.has_requested_stop = True

    def record_drain_request(self, *, is_from_signal: bool, needs_restart: bool) -> None:
        self.has_requested_drain, self.needs_restart = True, needs_restart
        self.is_drained_by_signal |= is_from_signal

    def record_close(self) -> None:
        self.has_closed = True

    def record_stage_completion(self) -> None:
        self.has_completed_stage = True

    def record_end(self) -> None:
        self.has_reached_end = True

    def confirm_drain(self) -> None:
        self.is_drain_confirmed = not self.is_launcher_stopping

    def record_drain_command(self, *, is_from_launcher: bool) -> None:
        self.is_launcher_stopping = is_from_launcher
        if is_from_launcher and self.is_drained_by_signal:  # A scheduler has signalled both.
            self.is_drain_confirmed = False

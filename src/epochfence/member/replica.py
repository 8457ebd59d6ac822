"""The public interface of a member."""

import logging
import operator
import os
import sys
import time
from collections.abc import Callable, Iterable, Iterator, Mapping, MutableMapping
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import replace
from functools import partial
from itertools import chain, islice
from types import MappingProxyType, TracebackType
from typing import Any, Self, SupportsFloat, Unpack

from epochfence.errors import (
    READ_ONLY_ERROR_SUFFIX,
    ConfigurationError,
    EpochfenceError,
    MemberReleased,
    RefusedError,
    RestartRequiredError,
    StepRefusedError,
)
from epochfence.healing import describe_environment
from epochfence.member.batch_list import BatchList
from epochfence.member.inputs import InputValue, MemberInputs
from epochfence.member.loops import LoopHistory
from epochfence.member.program import ProgramRecorder, validate_stage
from epochfence.member.runtime import MemberRuntime
from epochfence.member.settings import SettingKeywords, load_settings
from epochfence.member.signals import handle_sigterm
from epochfence.member.state_handover import StateHandover, describe_arrays
from epochfence.member.step_tracer import create_step_tracer
from epochfence.monitoring.logs import configure_member_logging
from epochfence.protocol.rank_messages import Compute, Finish, SetFinalStep
from epochfence.protocol.records import (
    LAST_CHECKPOINT_TIMEOUT_SECONDS,
    NO_STEP,
    CommitRecord,
    Schedule,
    parse_address,
)
from epochfence.protocol.schedule import find_first_pending_batch, get_batch_list
from epochfence.protocol.service_messages import (
    COMPRESSION_KEY,
    Leave,
    ProgramRaised,
    Release,
    Stop,
)
from epochfence.protocol.steps import JobRollback, SavedStep, Step
from epochfence.rank.executor import RankExecutor
from epochfence.rank.job_identity import JobIdentity
from epochfence.rank.state_worker import Callbacks
from epochfence.state.backend import HostBackend, State
from epochfence.state.batch_sum import digest_gradients, widen_gradients
from epochfence.state.gradients import Gradients, describe_gradients
from epochfence.state.guard import create_read_only_error, create_update_write_error
from epochfence.state.mappings import share_buffers_with_forks
from epochfence.state.metrics import (
    Metrics,
    StepMetrics,
    find_unweighted_magnitude,
    pack_metrics,
    pack_weighted_names,
    scale_gradients,
    separate_metrics,
    validate_weight,
)
from epochfence.state.sparse import SparseGradient, copy_gradient, list_arrays
from epochfence.state.update import GROUP_SUM_KEY

__all__ = ["GROUP_SUM_KEY", "JobRollback", "Replica", "SavedStep", "SparseGradient", "Step"]

logger = logging.getLogger(__name__)
MAX_WARNING_LENGTH = 200
LAST_COMMIT_TIMEOUT_SECONDS = 10.0
RELEASE_WARNING_SECONDS = 30.0
RELEASE_TIMEOUT_SECONDS = LAST_CHECKPOINT_TIMEOUT_SECONDS + 60
MAX_STEP = 1 << 62


class Replica:
    """One member of a training job. Use it as a context manager, from one thread.

    `state` maps names to numpy arrays. It may change only in `apply_update(state, gradients,
    step_index)`, which must be deterministic, since heals replay it. With `collective_update`, it
    may run collectives within the group, whose ranks then replay each update together.
    `on_saved` runs inside a Replica call, while `state` equals the step that it is told of.
    `on_rollback` runs inside one too, before this member's first step after a rollback.

    A program with several Replicas names each with `stage`. Once the job has entered a later stage,
    this one yields no step, and its `request_stop` has no effect.

    With `compute_summand`, `gradients[GROUP_SUM_KEY]` is the sum over the group's ranks of
    `compute_summand(gradients)`, such as a squared norm. `environment` lists further versions and
    settings that a replay mismatch should compare.

    While the Replica is open, the arrays are read-only outside `apply_update`, except those that
    `writable` names for a library that requires write access to read them. `update_only` names the
    tensors that the computation never reads, such as an optimizer's. They need no checksum
    after a computation.
    `rounded_means` names 16-bit gradients whose mean keeps that dtype, which saves bandwidth.
    `compressible` limits the setting `gradient_compression` to those gradients, and `weighted` a
    step's weight.
    """

    def __init__(
        self,
        state: State,
        apply_update: Callable[[Any, Any, int], object],
        *,
        on_saved: Callable[[SavedStep], object] | None = None,
        on_rollback: Callable[[JobRollback], object] | None = None,
        compute_summand: Callable[[Gradients], float] | None = None,
        environment: Mapping[str, str] | None = None,
        update_only: Iterable[str] = (),
        writable: Iterable[str] = (),
        rounded_means: Iterable[str] = (),
        compressible: Iterable[str] | None = None,
        weighted: Iterable[str] | None = None,
        collective_update: bool = False,
        stage: str | None = None,
        **settings: Unpack[SettingKeywords],
    ) -> None:
        if not isinstance(state, MutableMapping):
            raise ConfigurationError(f"state is a {type(state).__name__}, expected a dict")
        optional = {
            "on_saved": on_saved,
            "on_rollback": on_rollback,
            "compute_summand": compute_summand,
        }
        for name, function in {"apply_update": apply_update, **optional}.items():
            if not (callable(function) or (function is None and name in optional)):
                raise ConfigurationError(f"{name} is a {type(function).__name__}, not callable")
        name_lists = {
            "update_only": update_only,
            "writable": writable,
            "rounded_means": rounded_means,
            "weighted": weighted or (),
        }
        for name, names in {**name_lists, "compressible": compressible or ()}.items():
            if isinstance(names, str) or not isinstance(names, Iterable):
                raise ConfigurationError(f"{name}={names!r} is not a collection of names")
        update_only, writable = frozenset(update_only), frozenset(writable)
        for name, keys in {"update_only": update_only, "writable": writable}.items():
            if unknown := sorted(map(repr, keys - state.keys())):
                raise ConfigurationError(f"{name} names {unknown[0]}, which is not a key of state")
        if common := sorted(update_only & writable):
            raise ConfigurationError(f"both update_only and writable name {common[0]!r}")
        self._has_read_only_state = len(writable) < len(state)
        validate_stage(stage)
        self._stage = stage
        self.settings = load_settings(**settings)
        self._program = ProgramRecorder(self.settings)
        self._handover = StateHandover(self.settings, stage, partial(describe_arrays, state))
        self._tracer = create_step_tracer(self.settings, state)
        compression = self.settings.gradient_compression
        self._state, self._on_saved = state, on_saved
        self._inputs = MemberInputs(self.settings, state.values())
        self._apply_update, self._compute_summand = apply_update, compute_summand
        self._weighted = None if weighted is None else frozenset(weighted)
        self._weighted_marker = pack_weighted_names(self._weighted)
        self._has_unweighted_gradients = weighted is not None
        self._batch_digest = ""
        self._weight: float | None = None
        self._metric_names: dict[str, None] | None = None
        """None until this process submits a metric or a weight."""
        self._has_parts = False
        rounded_means = frozenset(rounded_means)
        self._batches = BatchList(rounded_means, compression)
        self._applied_metrics = StepMetrics({})
        self._callbacks = Callbacks(
            self._call_apply_update,
            self._announce_saved_step,
            self._call_compute_summand if compute_summand else None,
            update_only,
            partial(
                describe_gradients,
                rounded_means=rounded_means,
                compression=compression,
                compressible=None if compressible is None else frozenset(compressible),
            ),
            on_rollback=partial(self._run_callback, on_rollback) if on_rollback else None,
            has_collective_update=lambda: collective_update and self.settings.group_size > 1,
            create_backend=partial(HostBackend, read_only=state.keys() - writable),
        )
        self._environment = describe_environment()
        self._environment.update((str(k), str(v)) for k, v in (environment or {}).items())
        self._environment[COMPRESSION_KEY] = str(compression)
        self._runtime: MemberRuntime | None = None
        self._identity: JobIdentity | None = None
        self._announced: tuple[int, str, str | None] | None = None
        """The index, checksum and job id of the last saved step, unless it is computed again."""
        self._unsubmitted: Compute | None = None
        self._refused_gradients: Gradients | None = None
        self._is_wait_refused = self._is_iterator_new = False
        self._step_started_at = 0.0
        self._has_joined = self._is_in_callback = self._has_requested_drain = False
        self._has_requested_stop = self._has_trained = False
        self._finished_step = self._confirmed_step = self._computed_step = NO_STEP
        self._loops = LoopHistory()

    def __enter__(self) -> Self:
        if self._runtime is not None:
            raise RuntimeError("the Replica is already open")
        if (previous := self._program.read_state()).is_drained:
            # The launcher must not take the previous loop for the last one of the program.
            self._program.update_state(is_drained=False, is_released=True, finished_step=None)
            raise MemberReleased(f"group {self.settings.group} was drained in its previous Replica")
        stages = self._program.record_stage(self._stage)
        self._finished_step, self._unsubmitted, self._refused_gradients = NO_STEP, None, None
        self._has_joined, self._opening_pid, self._confirmed_step = False, os.getpid(), NO_STEP
        self._has_requested_drain = self._has_requested_stop = self._has_trained = False
        self._computed_step, self._loops = NO_STEP, LoopHistory()
        self._handover.record_opening()
        if self._tracer:
            self._tracer.load_initial_state()
        with ExitStack() as resources:
            resources.callback(configure_member_logging(self._get_log_fields))
            standbys = map(parse_address, previous.standbys)
            quorum = tuple(dict.fromkeys((*self.settings.quorum, *standbys)))
            left_run_number = previous.left_run_number if previous.has_left else None
            settings = replace(self.settings, quorum=quorum, left_run_number=left_run_number)
            reason = f"rank 0 of group {settings.group} has closed this Replica"
            release = Release(reason, left_run_number=previous.left_run_number)
            releases = dict.fromkeys(previous.released_process_ids, release)
            runtime = MemberRuntime(
                settings,
                self._state,
                self._callbacks,
                self._environment,
                releases,
                previous.closed_replica_count,
                stages,
                self._stage in previous.left_stages,
            )
            resources.callback(runtime.close)
            self._program.update_state(
                is_open=True,
                finished_step=None,
                close_position=None,
                has_left=False,
                is_released=False,
                is_drain_confirmed=False,
                has_lost_rank=False,
                needs_restart=False,
                awaited_run_number=previous.next_run_number,
            )
            runtime.executor.on_released = self._record_release
            runtime.executor.on_group_changed = self._record_group_change
            resources.callback(self._record_close, runtime)
            self._runtime, self._identity = runtime, runtime.executor.identity
            runtime.send_reply(self._inputs.create_declaration())
            resources.callback(setattr, self, "_runtime", None)
            resources.enter_context(handle_sigterm(partial(self._send_drain, is_from_signal=True)))
            self._resources = resources.pop_all()
        return self

    def __exit__(
        self,
        error_type: type[BaseException] | None,
        error: BaseException | None,
        traceback: TracebackType | None,
    ) -> None:
        runtime = self._get_runtime()
        if os.getpid() != self._opening_pid:
            return  # A forked child has none of the threads, and must not close the parent's files.
        with self._resources:
            is_clean = error is None or (isinstance(error, SystemExit) and not error.code)
            self._handover.record_close(is_own_result=False)
            if is_clean and not runtime.executor.trainer.has_failed:
                self._program.record_close_position(runtime.executor.final_step, self._stage)
                self._leave_job(runtime)
                step = self._get_state_step(runtime.executor)
                is_own_result, release = self._is_own_result(step), runtime.executor.release
                self._handover.record_close(is_own_result=is_own_result)
                if release and release.commit and not is_own_result:
                    self._warn_of_later_state(release.commit, step)
                is_drained = self._has_requested_drain or bool(release and release.is_drain)
                if not is_drained:
                    self._program.count_closed_replica()
                if error is None:
                    self._program.update_state(is_drained=is_drained)
            elif isinstance(error, Exception) and not isinstance(error, EpochfenceError):
                runtime.send_reply(ProgramRaised())
                runtime.send_heartbeat()  # It returns once the loop has written both messages.
        if (
            error
            and _is_write_error(error)
            and self._has_read_only_state
            and not runtime.executor.trainer.has_failed
        ):
            raise create_read_only_error(error) from error

    def _is_own_result(self, step: int) -> bool:
        """Return False if saved step `step` may be that of a later Replica, as after a restart."""
        release, final_step = self._executor.release, self._executor.final_step
        stages = release.commit.stages if release and release.commit else ()
        is_current_stage = self._has_joined and stages[-1:] == (self._stage,) and step < final_step
        return is_current_stage or step == final_step or step <= self._computed_step

    def _warn_of_later_state(self, commit: CommitRecord, step: int) -> None:
        """The program's code after this stage may save `step` as the stage's result."""
        is_last_step = commit.stages[-2:-1] == (self._stage,) and step == commit.stage_start_step
        has_loop_ended = self._program.read_state().finished_step is not None
        is_repeated = self._stage in commit.stages[:-1] and has_loop_ended and not is_last_step
        if is_repeated and self.settings.rank == 0:
            logger.warning(
                "stage=%r had already ended, so the code after its loop runs with step %d of a "
                "job in stage=%r; any file that this code writes has that state instead of the "
                "stage's result, so check the step that use_saved_state() yields before a save",
                self._stage,
                step,
                commit.stages[-1],
            )

    def _record_group_change(self, has_lost_rank: bool) -> None:
        if self.settings.rank == 0:
            self._program.update_state(has_lost_rank=has_lost_rank)

    def _record_release(self, release: Release) -> None:
        self._program.update_state(is_released=True, is_drain_confirmed=release.is_drain_confirmed)
        if release.needs_restart:  # A release without rank 0 must not clear this rank's own flag.
            self._program.update_state(needs_restart=True)

    def _record_close(self, runtime: MemberRuntime) -> None:
        release, standbys = runtime.executor.release, runtime.executor.standbys
        changes: dict[str, object] = {"is_open": False, "standbys": tuple(map(str, standbys))}
        changes["has_missed_run_end"] = release is not None and release.has_missed_run_end
        changes["has_repeated_run"] = release is not None and release.has_repeated_run
        changes["released_process_ids"] = runtime.client.list_linked_processes() if release else ()
        if release and release.left_run_number is not None:
            changes["left_run_number"] = changes["awaited_run_number"] = release.left_run_number
            changes["has_left"] = not release.has_missed_run_end
        self._program.update_state(**changes)

    def open(self) -> Self:
        """Begin a `with` block that `close` ends."""
        return self.__enter__()

    def close(self) -> None:
        """Leave the job. A process that exits without this counts as crashed."""
        self.__exit__(*sys.exc_info())

    def _get_log_fields(self) -> dict[str, object]:
        fields: dict[str, object] = {"group": self.settings.group, "rank": self.settings.rank}
        if (runtime := self._runtime) and (epoch := runtime.executor.epoch):
            fields.update(epoch=epoch.epoch, step=runtime.executor.shard.position[0])
        return fields

    def _leave_job(self, runtime: MemberRuntime) -> None:
        executor = runtime.executor
        with suppress(StepRefusedError, MemberReleased):
            while executor.trainer.queue.has_unsaved_step and not executor.released.is_set():
                executor.trainer.run_next_task(LAST_COMMIT_TIMEOUT_SECONDS)
        runtime.send_reply(Leave(can_step=False))
        if not executor.released.wait(RELEASE_WARNING_SECONDS):
            logger.warning(
                "closing the Replica waits up to %g s for the last checkpoint, heals and exports",
                RELEASE_TIMEOUT_SECONDS,
            )
            executor.released.wait(RELEASE_TIMEOUT_SECONDS)

    def _get_runtime(self) -> MemberRuntime:
        if self._runtime is None:
            raise RuntimeError(
                "the Replica is not open; use it in a `with` statement, or call open()"
            )
        return self._runtime

    @property
    def _executor(self) -> RankExecutor:
        return self._get_runtime().executor

    @property
    def _schedule(self) -> Schedule | None:
        """That of the last epoch which this member has entered."""
        return epoch.schedule if (epoch := self._executor.epoch) else None

    @property
    def _is_running_task(self) -> bool:
        """The library is applying, saving or restoring a step on the training thread."""
        return self._executor.trainer.is_running_task

    @property
    def job_id(self) -> str | None:
        """The id of the job whose steps this member sees, or None before it has joined one."""
        return self._identity.full_id if self._identity else None

    def _call_apply_update(
        self, state: State, gradients: dict[str, Any], step_index: int
    ) -> object:
        gradients, self._applied_metrics = separate_metrics(gradients)
        try:
            with share_buffers_with_forks(list_arrays(gradients)):
                return self._apply_update(state, gradients, step_index)
        except ValueError as error:
            if _is_write_error(error):
                raise create_update_write_error(error) from error
            raise

    def _call_compute_summand(self, gradients: Gradients) -> float:
        assert self._compute_summand is not None
        with share_buffers_with_forks(list_arrays(gradients)):
            return self._compute_summand(separate_metrics(dict(gradients))[0])

    @property
    def update_metrics(self) -> dict[str, float]:
        """Inside `apply_update`, the means of that update's metrics."""
        return self._applied_metrics.means

    def _announce_saved_step(self, saved: SavedStep) -> None:
        if history := self._get_runtime().client.history:
            history.write_saved_step(saved)
        if self._tracer:
            self._tracer.record_step(saved, self.extend_deadline(RELEASE_TIMEOUT_SECONDS))
        # A recovery that finds no commit of a saved step saves it again, in a later epoch.
        previous, self._announced = self._announced, (saved.index, saved.checksum, self.job_id)
        if self._on_saved and self._announced != previous:
            metrics = self._applied_metrics if saved.index else StepMetrics({})
            sums = metrics.compute_sums(saved.batch_count)
            saved = replace(saved, metrics=dict(metrics.means), metric_sums=sums)
            self._run_callback(self._on_saved, saved)

    def _run_callback(self, callback: Callable[[Any], object], argument: object) -> None:
        self._is_in_callback = True
        try:
            callback(argument)
        finally:
            self._is_in_callback = False

    def declare_inputs(self, **inputs: InputValue) -> None:
        """Make `inputs`, such as the batch size, a part of the job's identity.

        A member with another value than the job's is refused before its next gradient is used.
        """
        self._inputs.add_inputs(inputs)
        if self._runtime is not None:
            self._runtime.send_reply(self._inputs.create_declaration())

    def set_status_warning(self, text: str) -> None:
        """Show `text` with this group in the job's status, until it is replaced or empty."""
        text = text.encode(errors="backslashreplace").decode()[:MAX_WARNING_LENGTH]
        if text and text != self._executor.status_warning:
            logger.warning("%s", text)
        self._executor.status_warning = text

    def request_drain(self) -> None:
        """Leave the job at a step boundary. The iteration then raises MemberReleased."""
        self._send_drain(is_from_signal=False)

    def _send_drain(self, *, is_from_signal: bool) -> None:
        if is_from_signal:
            self._program.update_state(is_signalled=True)
        self._get_runtime().send_reply(Leave(can_step=True, is_from_signal=is_from_signal))
        self._has_requested_drain = True

    def request_stop(self) -> None:
        """End the iteration of every member of the job on one saved step. Keep iterating."""
        self._get_runtime().send_reply(Stop(is_requested=True))
        self._has_requested_stop = True
        if self._program.read_state().finished_step is not None:  # Else the loop's end records it.
            self._program.update_state(is_stopped=True)

    def iter_steps(self, final_step: int, *, accumulate: bool = False) -> Iterator[Step]:
        """Yield the steps to compute, until step `final_step` is saved and `state` equals it.

        If the job is already past `final_step`, `state` equals a later saved step.
        With `accumulate`, call `accumulate_gradients` for each of `Step.batch_indexes`, and then
        `submit_gradients`. Otherwise a step is yielded once per batch that this group has in it.
        The iterator can be resumed after a StepRefusedError.
        """
        if not 0 <= (final_step := operator.index(final_step)) <= MAX_STEP:
            raise ConfigurationError(f"final_step={final_step} is outside 0..{MAX_STEP}")
        runtime = self._get_runtime()
        self._handover.check_opening()
        self._check_previous_close(runtime, final_step)
        runtime.executor.final_step = final_step
        run_number = 0 if self._has_trained else self._program.read_state().next_run_number
        self._program.update_state(finished_step=None, awaited_run_number=run_number)
        runtime.send_reply(SetFinalStep(final_step))
        # A step that an abandoned iterator yielded is yielded once more.
        self._is_iterator_new = True
        self._loops.begin_loop()

        def get_next_step() -> Step | None:
            try:
                return self._get_next_step(final_step, accumulate)
            except StopIteration as error:  # It would look like the end of the loop.
                raise RuntimeError("a callback of the Replica raised StopIteration") from error

        return iter(get_next_step, None)

    def _check_previous_close(self, runtime: MemberRuntime, final_step: int) -> None:
        """Raise if a restart has lost the variables that made the program close this Replica.

        Yielding no step instead could let an unfinished program exit with 0.
        """
        step = self._program.find_previous_close(self._stage)
        if step is not None and final_step > step:
            self._program.update_state(refused_after_step=step)
            self._leave_job(runtime)  # A second failure is final only after a close.
            self._record_close(runtime)
            raise RefusedError(
                f"final_step={final_step} exceeds step {step}, on which the program closed this "
                "Replica before its restart; to train further, repeat the command, or give the "
                "next Replica its own stage=NAME"
            )

    def _get_next_step(self, final_step: int, accumulate: bool) -> Step | None:
        executor = self._executor
        if self._unsubmitted is not None and self._refused_gradients is not None:
            self._finish_submission(self._unsubmitted, self._refused_gradients)
        if self._unsubmitted is not None and self._batches.yielded and not self._is_iterator_new:
            raise RuntimeError(
                f"step {self._unsubmitted.step} was not submitted; call submit_gradients once "
                "per step, also in a warm-up step"
            )
        if self._unsubmitted is not None and self._batches.yielded:
            executor.withdraw_gradients(self._unsubmitted)
            self._step_started_at = time.monotonic()
        self._is_wait_refused = self._is_iterator_new = False
        while self._unsubmitted is None:
            if self._finished_step >= final_step:
                executor.threads.wait_for_readers()
                step = self._get_state_step(executor)
                self._loops.end_loop(step)
                is_stopped = step < final_step or self._has_requested_stop
                self._program.update_state(
                    finished_step=step, is_stopped=is_stopped, awaited_run_number=0
                )
                return None
            command = self._wait_for_command(remove=True)
            self._has_joined = True
            if isinstance(command, Finish):
                self._finished_step = MAX_STEP if command.is_stopped else command.step
                if self._has_trained:
                    self._program.update_state(
                        trained_run_number=command.run_number, trained_step=command.step
                    )
            else:
                self._unsubmitted, self._step_started_at = command, time.monotonic()
                self._batches.begin_computation(command)
                if self._announced and command.step <= self._announced[0]:
                    self._announced = None
                self._has_trained |= not command.is_warmup
                self._computed_step = self._computed_step if command.is_warmup else command.step
        try:
            self._loops.begin_step(self._unsubmitted.step, self.job_id)
        except RestartRequiredError:
            self._leave_for_restart()
            raise
        self._weight, self._has_parts = None, False
        single_batch = self._get_isolated_batch(self._unsubmitted)
        batches = self._batches.begin_step(accumulate=accumulate, single_batch=single_batch)
        return self._create_step(self._unsubmitted, batches)

    def _leave_for_restart(self) -> None:
        """A drain ends no run and is no fault. The last groups to leave store the saved step."""
        self._program.update_state(needs_restart=True)
        self._get_runtime().send_reply(Leave(can_step=True, needs_restart=True))
        self._has_requested_drain = True
        self._leave_job(self._get_runtime())

    @property
    def _audited_names(self) -> frozenset[str] | None:
        """An adapter's unweighted arrays are no gradients, and may depend on the group."""
        return None if self._has_unweighted_gradients else self._weighted

    def _get_isolated_batch(self, command: Compute) -> int | None:
        """An audit compares the arrays of `submit_gradients`, so they must stand for one batch."""
        return command.batch_index if command.is_audited and self._audited_names is None else None

    def _wait_for_command(self, *, remove: bool) -> Compute | Finish:
        self._confirmed_step = NO_STEP  # A rollback may lower the step during this wait.
        command = self._executor.trainer.run_until_step(remove=remove)
        if isinstance(command, Finish):
            self._confirmed_step = command.step
        elif command.is_warmup:
            self._confirmed_step = command.step - 1
        elif self._tracer and command.step == 1:
            self._tracer.record_initial_step()
        return command

    def _get_state_step(self, executor: RankExecutor) -> int:
        """An unchanged shard has the confirmed step's checksum before its heal reaches it."""
        return max(executor.shard.position[0], self._confirmed_step)

    @property
    def _is_step_discarded(self) -> bool:
        """This rank has undone the update that the unsubmitted step was to follow."""
        command = self._unsubmitted
        return command is not None and self._executor.trainer.queue.is_discarded(command)

    def _create_step(self, command: Compute, batch_indexes: tuple[int, ...]) -> Step:
        # Other ranks may have started this step before the abort, and all need equal fields.
        is_discarded = self._is_step_discarded and self.settings.group_size == 1
        return Step(
            command.step - is_discarded,  # The state is the restored step.
            batch_indexes[0],
            command.is_warmup or is_discarded,
            command.contributor_count,
            command.consumed_batch_count,
            batch_indexes,
            command.fixed_batch_count or command.contributor_count,
            bool(command.fixed_batch_count),
        )

    def set_gradient_weight(self, weight: SupportsFloat) -> None:
        """Give this step's gradient a weight in the mean, such as its token count."""
        self._get_unsubmitted_step()
        if self._batches.is_accumulating and not self._batches.remaining:
            raise ConfigurationError(
                f"weight={weight} belongs to no batch, since every batch of this step has its "
                "gradient; set it before accumulate_gradients"
            )
        if (weight := validate_weight(weight)) != self._weight and self._has_parts:
            raise ConfigurationError(
                f"weight={weight} must be set before the step's first partial gradient"
            )
        self._weight = weight

    def _record_assignments(self, values: Mapping[str, float]) -> None:
        """Let the warm-up check compare what this step has assigned to small state."""
        if self._unsubmitted is not None:
            sample = self._executor.warmup_check.get_sample(self._unsubmitted)
            if not sample.is_complete:
                sample.assignments = values

    def _apply_weight(self, gradients: Gradients) -> Gradients:
        if self._weight is None or not isinstance(gradients, Mapping):
            return gradients
        if self._has_unweighted_gradients:
            magnitude = find_unweighted_magnitude(gradients, self._weighted or ())
            self._executor.record_unweighted_magnitude(self._get_unsubmitted_step(), magnitude)
        return scale_gradients(gradients, self._weight, self._weighted)

    def submit_partial_gradients(self, gradients: Gradients) -> None:
        """Hand over finished tensors, whose all-reduce then overlaps the computation.

        Never waits for other members. The arrays may be reused at once.
        """
        command, gradients = self._get_unsubmitted_step(), self._apply_weight(gradients)
        if self._batches.is_summed:
            self._batches.add_parts(gradients)
        else:
            self._executor.submit_partial_gradients(_fit_layout(gradients, command), command)
        self._has_parts = True

    def withdraw_partial_gradients(self) -> None:
        """Discard the parts that this step has handed over. All groups repeat their all-reduce."""
        command = self._get_unsubmitted_step()
        if self._batches.is_summed:
            self._batches.withdraw_parts()
        else:
            self._executor.withdraw_gradients(command)
        self._has_parts = False

    def _get_unsubmitted_step(self) -> Compute:
        if not (self._unsubmitted and self._batches.yielded) or self._refused_gradients is not None:
            raise RuntimeError("partial gradients need an unsubmitted step from iter_steps")
        return self._unsubmitted

    def accumulate_gradients(
        self,
        gradients: Gradients,
        *,
        metrics: Metrics | None = None,
        weight: SupportsFloat | None = None,
        is_empty: bool = False,
    ) -> None:
        """Add the gradient of the next entry of `Step.batch_indexes`. Never waits.

        The arguments are those that `submit_gradients` has in a loop without `accumulate`.
        """
        self._check_accumulation()
        self._add_batch(gradients, metrics, weight, is_empty)

    def _check_accumulation(self) -> None:
        batches = self._batches
        if not (self._unsubmitted and batches.is_accumulating and batches.missing):
            raise RuntimeError(
                "accumulate_gradients needs a step from iter_steps(accumulate=True), and one call "
                "per entry of its batch_indexes"
            )

    def _add_batch(
        self,
        gradients: Gradients,
        metrics: Metrics | None,
        weight: SupportsFloat | None,
        is_empty: bool,
    ) -> None:
        command = self._get_unsubmitted_step()
        if weight is not None:
            self.set_gradient_weight(weight)
        gradients = self._add_metrics(self._apply_weight(gradients), metrics)
        batch_weight = 1.0 if self._weight is None else self._weight
        is_audited = command.is_audited and self._batches.remaining[0] == command.batch_index
        gradients = self._batches.add_batch(gradients, batch_weight, is_empty=is_empty)
        if is_audited:
            self._batch_digest = digest_gradients(gradients, self._audited_names)
        self._executor.warmup_check.add_first_batch(gradients, command)
        self._weight, self._has_parts = None, False

    def _check_complete_list(self, metrics: Metrics | None, weight: SupportsFloat | None) -> None:
        batches = self._batches
        if batches.missing:
            raise RuntimeError(
                f"batch {batches.missing[0]} of this step has no gradient; with accumulate=True, "
                "accumulate each entry of step.batch_indexes, also in a warm-up step"
            )
        if metrics is not None or weight is not None:
            raise ConfigurationError(
                "with accumulate=True, metrics and weight belong to one batch; pass them with its "
                "gradient instead of to submit_gradients"
            )

    def _prepare_submission(
        self,
        gradients: Gradients,
        metrics: Metrics | None,
        weight: SupportsFloat | None,
        is_empty: bool,
    ) -> Gradients | None:
        """Return the group's gradient, or None while its list has further batches."""
        command, batches = self._get_unsubmitted_step(), self._batches
        if not batches.is_summed:
            if weight is not None:
                self.set_gradient_weight(weight)
            gradients = self._add_metrics(self._apply_weight(gradients), metrics)
            gradients = _fit_layout(gradients, command)
            total_weight, is_empty = self._weight or 1, is_empty or self._weight == 0
        else:
            if batches.is_accumulating:
                self._check_complete_list(metrics, weight)
                common_gradients = batches.add_common_gradients(gradients, self._weighted)
                self._has_parts = False
            else:
                self._add_batch(gradients, metrics, weight, is_empty)
                common_gradients = {}
            if batches.yielded[0] == self._get_isolated_batch(command):
                self._batch_digest += digest_gradients(common_gradients, None)
            if command.is_audited and not batches.remaining:
                self._executor.record_batch_digest(command, self._batch_digest)
            if batches.remaining:
                return None
            gradients = batches.get_sum()
            total_weight, is_empty = batches.total_weight, batches.is_empty
        # Unweighted tensors must not grow, so a weight below 1 stays in the magnitude.
        self._executor.set_magnitude_factor(command, 0.0 if is_empty else 1 / max(1, total_weight))
        return gradients

    def submit_gradients(
        self,
        gradients: Gradients = MappingProxyType({}),
        *,
        metrics: Metrics | None = None,
        weight: SupportsFloat | None = None,
        is_empty: bool = False,
    ) -> None:
        """Hand over the remaining tensors, and return once the next step can be computed.

        The arrays may be reused at once. After a StepRefusedError, call this again or go on
        iterating. With `is_empty`, the tensors hold no gradient, and are no reference for outliers.
        """
        if self._unsubmitted is not None and self._batches.yielded:
            if self._refused_gradients is not None:
                gradients = self._refused_gradients
            elif (total := self._prepare_submission(gradients, metrics, weight, is_empty)) is None:
                self._batches.end_step()
                return
            else:
                gradients = total
            try:
                self._finish_submission(command := self._unsubmitted, gradients)
            except Exception:
                if self._refused_gradients is None and not self._has_parts:
                    self._batches.restart_list()
                    self._executor.withdraw_gradients(command)  # The call may be repeated.
                raise
        elif not self._is_wait_refused:
            raise RuntimeError("submit_gradients needs a step from iter_steps, and only one call")
        self._is_wait_refused = True
        self._wait_for_command(remove=False)
        self._is_wait_refused = False

    def _add_metrics(self, gradients: Gradients, metrics: Metrics | None) -> Gradients:
        if metrics is None and self._weight is None and self._metric_names is None:
            return gradients
        weight, metrics = (
            1.0 if self._weight is None else self._weight,
            {} if metrics is None else metrics,
        )
        arrays = pack_metrics(self._metric_names or {}, weight) | pack_metrics(metrics, weight)
        if self._metric_names is None:
            self._metric_names = dict.fromkeys(metrics)
        return {**gradients, **arrays, **self._weighted_marker}

    def _record_group_wait(self, seconds: float) -> None:
        """The computation has waited `seconds` for the group's other ranks."""
        self._executor.group_wait_seconds = seconds

    def _finish_submission(self, command: Compute, gradients: Gradients) -> None:
        executor = self._executor
        compute_seconds = time.monotonic() - self._step_started_at
        # `on_saved` runs during the wait, and a later verification must detect its writes.
        verification = None if self._on_saved else executor.start_early_verification(command)
        # `on_saved` may reuse the program's arrays, and a large gradient's operands leave early.
        is_stored_now = self._on_saved or executor.may_store_early(command)
        if is_stored_now and executor.trainer.queue.has_unsaved_step:
            executor.submit_partial_gradients(gradients, command)
            gradients = {}
        try:
            # The gradient is verified and released only once the previous step is saved.
            self._wait_for_outcome()
        except StepRefusedError:
            # Yielding the step again would give this rank one more step than its siblings.
            self._refused_gradients = {
                name: copy_gradient(value) for name, value in gradients.items()
            }
            raise
        self._refused_gradients = None
        if not executor.trainer.queue.is_discarded(command):
            executor.submit_gradients(gradients, command, compute_seconds, verification)
        self._unsubmitted = None
        self._batches.end_step()

    def _wait_for_outcome(self) -> None:
        """Wait until the applied step is saved or rolled back."""
        executor = self._executor
        while executor.trainer.queue.has_unsaved_step:
            executor.trainer.run_next_task()

    @contextmanager
    def extend_deadline(self, timeout: float) -> Iterator[None]:
        """Suspend the progress timeout for up to `timeout` seconds."""
        executor = self._executor
        previous = executor.extended_until
        self._set_extension(executor, max(previous, time.monotonic() + timeout))
        try:
            if timeout > 0:  # The block may begin with a call that holds the GIL.
                self._get_runtime().send_heartbeat()
            yield
        finally:
            self._set_extension(executor, previous)

    def _set_extension(self, executor: RankExecutor, deadline: float) -> None:
        executor.extended_until = deadline
        # The launcher needs it only for a rank that outlives its leader.
        if self.settings.rank and os.getpid() == self._opening_pid:
            self._program.update_state(extended_until=min(float(deadline), sys.float_info.max))

    @contextmanager
    def use_saved_state(self, timeout: float = 600.0) -> Iterator[int]:
        """Wait until `state` is a saved step, yield its index and extend the deadline.

        The index is the last submitted step's, or the one before if that step was aborted.
        """
        if self._is_running_task and not self._is_in_callback:
            raise RuntimeError(
                "use_saved_state was called while the state changes; a signal handler should only "
                "set a flag that the loop reads"
            )
        self._wait_for_outcome()
        if not ((self._has_joined or self._is_in_callback) and self._executor.shard.position[1]):
            raise StepRefusedError(
                "the state is no saved step, since this process is still joining or healing; "
                "call use_saved_state inside or after the loop over iter_steps"
            )
        self._executor.threads.wait_for_readers()
        with self.extend_deadline(timeout):
            yield self._get_state_step(self._executor)

    def _find_first_pending(self) -> int:
        """Return the lowest batch that steps after the unsubmitted one will have, or else 0."""
        schedule, command = self._schedule, self._unsubmitted
        if schedule is None or command is None or command.is_warmup:
            return 0
        return find_first_pending_batch(schedule, max(command.step + 1, schedule.first_step))

    def predict_batch_indexes(self, first_step: int, count: int) -> list[int]:
        """Return up to `count` of this group's batches from step `first_step` on, for prefetching.

        If the step before is in progress, they begin with the batches that follow in its list.
        An epoch change may alter the entries beyond the service's `--batch-lookahead`, which
        counts from the first unsaved step.
        """
        schedule, command = self._schedule, self._unsubmitted
        if schedule is None:
            return []
        is_next = command is not None and command.step + 1 == first_step
        steps = range(first_step, min(first_step + count, self._executor.final_step + 1))
        lists = (get_batch_list(schedule, step, self.settings.group) for step in steps)
        following = self._batches.remaining[1:] if is_next else ()
        return list(islice(chain(following, chain.from_iterable(lists)), count))


def _is_write_error(error: BaseException) -> bool:
    return type(error) is ValueError and str(error).endswith(READ_ONLY_ERROR_SUFFIX)


def _fit_layout(gradients: Gradients, command: Compute) -> Gradients:
    return widen_gradients(gradients) if command.fixed_batch_count else gradients

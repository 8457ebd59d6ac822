"""Decides what each outer step starts from and submits, and what a group keeps of it."""

from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass

from epochfence.errors import StepRefusedError
from epochfence.member.replica import MAX_STEP
from epochfence.protocol.steps import SavedStep, Step
from epochfence.torch.diloco.continuation import Continuation, StepOrigin
from epochfence.torch.diloco.guard import LocalGuard
from epochfence.torch.diloco.local_file import LocalFile
from epochfence.torch.diloco.local_state import LocalState
from epochfence.torch.diloco.models import ModelPair
from epochfence.torch.diloco.ranks import reduce_maxima
from epochfence.torch.optim.optimizers import Optimizers
from epochfence.torch.parallel.deferred_reductions import DeferredReductions
from epochfence.torch.replica import Replica

LOCAL_FLAGS_KEY = "has_local_requires_grad"
"""In the saved program values. Until 0.6.0, the global model had none of the local flags."""


@dataclass
class _Submission:
    step: Step
    names: list[str]
    """The parameters that the step synchronizes."""
    job_id: str | None
    is_saved: bool = False
    checksum: str = ""


class Synchronizer:
    def __init__(self, replica: Replica, models: ModelPair, inner: Optimizers) -> None:
        self._replica, self._models, settings = replica, models, replica.settings
        self._auxiliary = replica._state.auxiliary
        self._local = LocalState(models, inner)
        self._guard = LocalGuard(models, inner, self._auxiliary)
        patterns = replica._derived_attributes
        replica.declare_inputs(**self._guard.describe_inputs(settings.rank, patterns))
        replica._wrap_update = self._guard.check_update
        self._reductions = DeferredReductions(models.parameters.model, ExitStack())
        file = LocalFile(settings.data_directory, set(map(type, inner.members)))
        self._continuation = Continuation(replica, models.parameters, self._local, file)
        self._submission: _Submission | None = None
        """The outer step that the local model has finished, until its outcome is handled."""
        self._is_rolled_back = False
        self.loop: object = None
        """The loop that has given the model local weights."""
        self._first_index = 0
        """That of the outer step with which the current or the next loop begins. 0 if unknown."""
        self._program_flags: dict[str, bool] = {}
        """`requires_grad` at the start of the loop."""

    @contextmanager
    def open_state(self) -> Iterator[None]:
        """Enclose the open Replica, whose close decides the last step."""
        try:
            with self._guard.observe_schedulers(), self._local.observe_steps():
                yield
        finally:
            if self.loop is not None and self._submission is None:
                self.break_loop(0)
            elif self.loop is not None:
                self.end_loop(next_index=0)
                self._continuation.end_loop()
            self._continuation.write_file()

    def record_saved_step(self, saved: SavedStep) -> None:
        if (submission := self._submission) and submission.step.index == saved.index:
            batch_index = saved.batch_indexes.get(self._replica.settings.group)
            submission.is_saved = batch_index == submission.step.batch_index
            submission.checksum = saved.checksum

    def record_rollback(self) -> None:
        self._is_rolled_back = True

    @property
    def has_undecided_step(self) -> bool:
        return self._submission is not None and not self._submission.is_saved

    def begin_loop(self, loop: object) -> None:
        """If the previous loop has an undecided step, `loop` continues it."""
        if self.loop is None:
            with self._replica._refusal.record_errors():
                self._guard.check_loop_start()
            flags = self._models.read_flags(is_global=False)
            if not self._program_flags:
                self._models.write_flags(flags, is_global=True)
                self._first_index = 1
            self._program_flags = flags
            self._local.begin_loop()
            self._continuation.begin_loop()
        self.loop = loop

    def finish_loop(self, final_index: int) -> None:
        """All ranks have exhausted their iterators, at `final_index` or because of a stop."""
        core = self._replica._core
        self._continuation.load_file(core._get_state_step(core._executor), is_required=False)
        self.end_loop(next_index=final_index + 1)
        self._continuation.end_loop()
        if core._finished_step == MAX_STEP:  # The next loop would adopt the program's changes.
            self._continuation.write_file()

    def break_loop(self, step_index: int) -> None:
        """Undo the local steps of `step_index`, but keep what the code after `break` may assign."""
        options, flags = self._local.read_late_options(), self._models.read_flags(is_global=False)
        self.end_loop(next_index=step_index)
        self._continuation.end_loop()
        self._local.assign_options(options)
        self._models.write_flags(flags, is_global=False)

    def end_loop(self, *, next_index: int) -> None:
        """It runs no collective, so the next step compares the ranks' saved steps."""
        if self._submission and self._submission.is_saved:
            self._commit_step(self._submission)
        self._submission = None
        self._local.end_loop()
        self._load_flags(is_saved=next_index != self._first_index)
        self._guard.record_values()
        self.loop, self._first_index = None, next_index

    def _load_flags(self, *, is_saved: bool) -> None:
        """The first step of a loop has the flags that the program has assigned before the loop."""
        is_saved = is_saved and LOCAL_FLAGS_KEY in self._auxiliary.program_values
        flags = self._models.read_flags(is_global=True) if is_saved else self._program_flags
        self._models.write_flags(flags, is_global=False)

    def _commit_step(self, submission: _Submission) -> None:
        self._local.commit_step(submission.step.index, submission.names)
        self._continuation.commit_step(StepOrigin(submission.job_id, submission.checksum))

    def _wait_for_outcome(self) -> None:
        try:
            if self.has_undecided_step:
                self._replica.wait_for_saved_step()
        except StepRefusedError:
            if self._replica._core._executor.shard.position[1]:
                raise  # The job stalls. Otherwise this member heals past the step.

    def _resolve_submission(self) -> None:
        """Keep the last local steps if they are saved. The ranks of a group decide together."""
        submission, saved_step = self._submission, self._local.saved_step
        is_saved = submission is not None and submission.is_saved
        values = [self._is_rolled_back, not is_saved, saved_step, -saved_step]
        is_rolled_back, is_unsaved, *bounds = reduce_maxima(values, self._models.parameters.device)
        if is_rolled_back or sum(bounds):
            self._local.discard_progress()
        elif submission and not is_unsaved:
            self._commit_step(submission)
        self._submission, self._is_rolled_back = None, False

    def begin_step(self, step: Step) -> None:
        if self._submission and step.index > self._submission.step.index:
            self._wait_for_outcome()  # An aborted step may be retried with the same gradient.
        self._resolve_submission()
        self._continuation.load_file(step.index - 1, is_required=not step.is_warmup)
        self._local.begin_step(step.index)
        self._reductions.discard_gradients()
        self._load_flags(is_saved=step.index != self._first_index)
        self._auxiliary.propose_program_values({LOCAL_FLAGS_KEY: True})

    def prepare_submission(self, step: Step, *, is_final: bool) -> None:
        """The final step of a loop synchronizes all fragments, so that each has every batch."""
        models = self._models
        with self._replica._refusal.record_errors():
            self._guard.check_local_steps()
        fragment = models.fragments[(step.index - 1) % len(models.fragments)]
        names = [*(models.trained_names if is_final else fragment), *models.untrained_names]
        models.assign_outer_gradients(set(fragment), set(names))
        # A trial that follows its step submits that step, whose local state it has reproduced.
        if not step.is_warmup or self._replica._is_in_trial:
            self._submission = _Submission(step, names, self._replica.job_id)

    def submit_step(self) -> None:
        self._replica.submit_gradients()
        self._wait_for_outcome()

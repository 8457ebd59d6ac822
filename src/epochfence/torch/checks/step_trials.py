"""Refuses a step whose results depend on a stale read of a module attribute.

A *trial* repeats the step's own batches, while the dirty attributes have their initial values.
It precedes the step as a warm-up if the previous one has predicted a stale read. Otherwise it
follows the step, like the repetition of an aborted one, and the submission waits for it. The job
gets only results that the process has computed with its own attributes.

A `break` at the step's index leaves in the first warm-up with that index. So a *preview*, which is
a warm-up with the process's own attributes, precedes a predicted trial, and a `break` submits it.

An *early trial* resets only what has first changed between two steps, and never refuses. If it
passes, the job's record says so from the start, which admits a process that misses the change.
"""

import logging
import weakref
from collections.abc import Callable, Collection, Mapping
from contextlib import ExitStack, suppress
from dataclasses import dataclass, field, fields
from typing import Any, NamedTuple, SupportsFloat

from torch import nn

from epochfence.errors import (
    ConfigurationError,
    EpochfenceError,
    StepRefusedError,
    create_unsaved_change_error,
)
from epochfence.member.replica import Replica as CoreReplica
from epochfence.protocol.steps import Step
from epochfence.state.metrics import Metrics, validate_weight
from epochfence.state.sparse import copy_gradient
from epochfence.torch.checks import step_results
from epochfence.torch.checks.attribute_record import (
    ATTRIBUTES_KEY,
    create_empty_record,
    decode_record,
    pack_record,
)
from epochfence.torch.checks.module_state import ModuleStateGuard, create_refusal, describe_paths
from epochfence.torch.checks.state_reads import ObservedStep, StateReadHook
from epochfence.torch.checks.step_results import Summary
from epochfence.torch.checks.undone_changes import UndoneChanges
from epochfence.torch.checks.variables import SavedObjects
from epochfence.torch.parallel.rank_votes import RankVotes
from epochfence.torch.training_state import TrainingState
from epochfence.torch.update_format import STATE_CHANGE_KEY

logger = logging.getLogger(__name__)
WARNING_TRIAL_COUNT = 8
MAX_REPETITION_COUNT = 8
"""Trials that differ from their step are repeated, to measure the program's own noise."""
MAX_UNUSABLE_PREVIEW_COUNT = 2
"""Previews pause after this many consecutive trials have read `is_warmup` before submitting."""
_ended_steps = weakref.WeakKeyDictionary[nn.Module, int]()
"""By model, the step on which this process has closed its last Replica."""


class StepSubmission(NamedTuple):
    contribution: dict[str, Any]
    metrics: Metrics | None
    weight: SupportsFloat | None


def _copy_submission(submission: StepSubmission) -> StepSubmission:
    """The program or the next backward pass may reuse the memory of the gradients."""
    arrays = {key: copy_gradient(value) for key, value in submission.contribution.items()}
    metrics = None if submission.metrics is None else dict(submission.metrics)
    return StepSubmission(arrays, metrics, submission.weight)


@dataclass
class _Trial:
    reset_paths: set[str]
    submission: StepSubmission | None = None
    """That of the step, if the trial follows it."""
    substitute: StepSubmission | None = None
    """That of the preview. A `break` submits it instead of the step's."""
    is_in_preview: bool = False
    preview_results: dict[int, Summary] = field(default_factory=dict)
    undone_changes: UndoneChanges | None = None
    """Those of the step's first computation, if the trial precedes the step."""
    results: dict[int, Summary] = field(default_factory=dict)
    earlier_results: tuple[dict[int, Summary], ...] = ()
    is_early: bool = False
    has_begun: bool = False
    is_finished: bool = False


class StepTrials:
    def __init__(
        self,
        core: CoreReplica,
        state: TrainingState,
        votes: RankVotes,
        saved: SavedObjects,
        derived_attributes: Collection[str],
        local_model: nn.Module | None = None,
        *,
        is_only_rank: bool = False,
    ) -> None:
        """The steps of DiLoCo run `local_model` instead of the model of `state`."""
        self._core, self._state, self._votes = core, state, votes
        model = self._model = state.parameters.model if local_model is None else local_model
        self.guard = ModuleStateGuard(model, saved, derived_attributes)
        self._is_framework = core.settings.has_partial_warmups
        """A framework repeats a step only after its first computation, from `begin_batches`."""
        self._allows_substitutes = is_only_rank and local_model is None
        """An exception also ends a loop, and would make its rank wait for the sibling ranks."""
        self._warmup: ObservedStep | None = None
        self._previous_replica_step = _ended_steps.get(model, -1)
        self._decoded: tuple[str, Mapping[str, str]] = "", {}
        self._packed: tuple[Mapping[str, str], Any] = {}, create_empty_record()
        self._step: Step | None = None
        self._is_discarded = self._is_trial_expected = False
        self._predicts_trials = not self._is_framework
        """False once a warm-up has differed from its step, as it does in a noisy program."""
        self._trial: _Trial | None = None
        self._trial_count = self._part_index = 0
        self._results: dict[int, Summary] = {}
        """Those of the step's batches and of its submission, as far as a trial may need them."""
        self._unusable_preview_count = 0
        self._untested_paths: set[str] = set()
        self._substitution = ExitStack()
        self._state_reads: StateReadHook | None = None
        """It observes the code that follows a held submission, which sees the previous step."""
        self._refusal: EpochfenceError | None = None
        self._exit_refusal: EpochfenceError | None = None
        """That of a `break` in a warm-up. A later loop computes the step, and so withdraws it."""
        self.repeated_step: Step | None = None
        """The next computation belongs to this step, which the core has already yielded."""

    @property
    def is_in_trial(self) -> bool:
        return self._trial is not None and not self._trial.is_finished

    def _read_statuses(self, step_index: int) -> Mapping[str, str]:
        if step_index <= self._previous_replica_step + 1:
            return {}  # The program has repeated its assignments between the two Replicas.
        text = str(self._state.auxiliary.program_values.get(ATTRIBUTES_KEY, ""))
        if text != self._decoded[0]:
            self._decoded = text, decode_record(text, self._core._stage, self.guard.scanner.modules)
        return self._decoded[1]

    def end_loop(self, step_index: int) -> None:
        """`step_index` is the last step of the loop."""
        self._substitution.close()
        self.guard.end_loop(self._read_statuses(step_index + 1))

    def begin_step(self, step: Step, *, is_discarded: bool, is_inside_loop: bool) -> Step:
        """Return what the program computes next."""
        self._substitution.close()
        self._end_state_reads()
        is_usable = self._unusable_preview_count < MAX_UNUSABLE_PREVIEW_COUNT
        needs_preview = self._allows_substitutes and is_usable and not self._part_index
        self._step, self._part_index, self._exit_refusal = step, 0, None
        if self.repeated_step is None:
            self._trial = None
        if not self.is_in_trial:
            self.repeated_step, self._results, self._is_discarded = None, {}, is_discarded
            statuses = self._read_statuses(step.index)
            self.guard.begin_step(
                step.index, statuses, is_warmup=is_discarded, is_inside_loop=is_inside_loop
            )
            # Sibling ranks agree on `step`, but not always on `is_discarded`.
            if self._is_trial_expected and not (self._trial or step.is_warmup):
                self._trial = _Trial(self.guard.list_reset_paths(), is_in_preview=needs_preview)
                self.repeated_step = step
        if not self.is_in_trial:
            if self._trial and self._trial.undone_changes:
                self._trial.undone_changes.begin_step()
            return step
        if not self._is_framework:
            self._reset_attributes()
        # The code after the submission that applies the update must not see a warm-up.
        if self.has_held_submission:
            return step
        values = {each.name: getattr(step, each.name) for each in fields(step)}
        values["is_warmup"] = True
        self._warmup = ObservedStep(**values)
        return self._warmup

    @property
    def has_held_submission(self) -> bool:
        return self._trial is not None and self._trial.submission is not None

    def observe_state_reads(self) -> None:
        """Call this when `submit_gradients` returns without an update."""
        if self._trial and not self._is_framework:
            self._state_reads = StateReadHook(self._model)

    def end_evaluation(self) -> None:
        """Call this after a `use_saved_state()` block that follows `submit_gradients`."""
        if not self._is_framework:
            self.guard.end_evaluation()

    def record_state_read(self) -> None:
        if self._state_reads:
            self._state_reads.record_read()

    def _end_state_reads(self) -> bool:
        """Return whether the program has read the state since the held submission."""
        hook, self._state_reads = self._state_reads, None
        if hook:
            hook.remove_hooks()
        return bool(hook and hook.has_read)

    def take_held_submission(self) -> StepSubmission | None:
        """The program has left its loop after the step, whose trial then remains untested."""
        trial = self._trial
        if trial is None or self._state_reads is None:
            return None
        if trial.submission is None:
            return self._take_substitute(trial)
        paths = self._untested_paths or trial.reset_paths
        has_read, has_missed = self._votes.combine_flags(
            self._end_state_reads(), self.guard.has_missed_changes(self._untested_paths)
        )
        if has_read or has_missed:
            consequence = (
                "it has read the state, which is still that of the previous step"
                if has_read
                else "this process lacks the job's value"
            )
            self._refusal = create_unsaved_change_error(
                f"step {self._step and self._step.index} is not saved: it may read "
                f"{describe_paths(paths) or 'an attribute'} as earlier steps have left it, so its "
                "update waits for a repetition of the step. The program has left its loop before "
                f"that, and {consequence}. If no gradient depends on the attribute, name it in "
                "derived_attributes=, and repeat the command"
            )
        # A trial that has differed from the step must decide first.
        is_pending = self._refusal or trial.earlier_results
        return None if is_pending else self._add_record(trial.submission)

    def _take_substitute(self, trial: _Trial) -> StepSubmission | None:
        """A program that has read the previous step's state may have saved it as its result."""
        if not self._end_state_reads() and trial.substitute:
            return self._add_record(trial.substitute)
        if not self._is_discarded:
            self._exit_refusal = create_unsaved_change_error(
                f"step {self._step and self._step.index} is not saved: the program has left its "
                "loop in a warm-up of that step, which tests "
                f"{describe_paths(trial.reset_paths) or 'an attribute'}. Leave the loop only if "
                "`not step.is_warmup`, or name the attribute in derived_attributes= if no gradient "
                "depends on it, and repeat the command"
            )
        return None

    def check_loop_exit(self) -> None:
        """Raise the refusal of a `break`, which the iterator's finalizer cannot raise."""
        if self._refusal:
            raise self._refusal

    def begin_framework_batches(self) -> None:
        """The program's code runs on after the submission, and must not see a trial's values."""
        if self._trial and self.is_in_trial and not self._trial.has_begun:
            self._reset_attributes()

    def _reset_attributes(self) -> None:
        trial = self._trial
        assert trial is not None
        trial.has_begun = not trial.is_in_preview
        paths = trial.reset_paths if trial.has_begun else set()
        is_first = trial.submission is None and trial.undone_changes is None
        changes = UndoneChanges(self.guard.scanner, paths) if is_first else None
        self._substitution.enter_context(self.guard.use_initial_values(paths))
        if changes:
            trial.undone_changes = changes
            self._substitution.callback(changes.record_changes)

    def _check_undone_changes(self, trial: _Trial) -> None:
        """Only a preview's values may replace the step's, since a trial has reset their inputs."""
        changes = trial.undone_changes
        if changes is None or not (paths := changes.find_lost_paths()):
            return
        if self._find_differences(trial.preview_results or trial.results):
            raise create_unsaved_change_error(
                f"step {self._step and self._step.index} assigns {describe_paths(paths)} only in "
                "its first computation, as under `if phase != last_phase`. That was a warm-up "
                f"which tests {describe_paths(trial.reset_paths) or 'an attribute'}, so the "
                "assignment was undone. Make the assignment in every step, or name the tested "
                "attribute in derived_attributes= if no gradient depends on it"
            )
        if trial.preview_results:
            changes.restore_values(paths)

    def _record_results(self, contribution: dict[str, Any], weight: SupportsFloat | None) -> None:
        results = self._results
        if (trial := self._trial) and self.is_in_trial:
            results = trial.preview_results if trial.is_in_preview else trial.results
        summary = results[self._part_index] = step_results.summarize_contribution(contribution)
        summary["the weight"] = None if weight is None else validate_weight(weight)
        if STATE_CHANGE_KEY in contribution:
            for index, key, value in self._state.auxiliary.changes.assigned_options:
                summary[f"param_groups[{index}][{key!r}]"] = repr(value)

    def record_batch(self, contribution: dict[str, Any], weight: SupportsFloat | None) -> None:
        """Call this for each batch of a loop with `accumulate`."""
        if self._trial or (not self._is_discarded and self.guard.find_untested_paths()):
            self._record_results(contribution, weight)
        self._part_index += 1

    def _is_base_undone(self) -> bool:
        """The ranks may have undone the previous step between the two computations."""
        with suppress(StepRefusedError):
            self._core._wait_for_outcome()
        return self._core._is_step_discarded

    def _find_differences(self, *repetitions: dict[int, Summary]) -> dict[str, bool]:
        is_on_host = self._state.parameters.device.type == "cpu"
        tolerance = step_results.HOST_TOLERANCE if is_on_host else step_results.DEVICE_TOLERANCE
        differences: dict[str, bool] = {}
        for index, expected in self._results.items():
            actual = [results.get(index, dict.fromkeys(expected)) for results in repetitions]
            differences |= step_results.find_differences(actual, expected, tolerance)
        return differences

    def _compare_results(self, trial: _Trial) -> None:
        self._trial_count, paths = self._trial_count + 1, self._untested_paths & trial.reset_paths
        if self._is_discarded or not all(map(step_results.is_finite, self._results.values())):
            self._untested_paths = set()  # The job uses neither result.
            return
        repetitions = *trial.earlier_results, trial.results
        differences = self._find_differences(*repetitions)
        if differences and trial.submission and self._is_base_undone():
            self._untested_paths = set()
            return
        if any(differences.values()) or (differences and len(repetitions) >= MAX_REPETITION_COUNT):
            if self.guard.placeholder_paths & trial.reset_paths:
                raise self.guard.create_missed_refusal(self.guard.placeholder_paths)
            is_missed = bool(paths & self.guard.missed_scalars)
            missed = "this process has missed that change, and with the job's value"
            raise create_refusal(
                paths or trial.reset_paths,
                f"step {self._step and self._step.index} reads it: "
                f"{missed if is_missed else 'with the initial value'}, "
                f"its result differs in {max(differences, key=differences.__getitem__)}",
            )
        if differences:  # Further trials follow the step.
            self._predicts_trials = False
            self._untested_paths = self._untested_paths or trial.reset_paths
            return
        self.guard.record_passed_trial(paths)
        self._untested_paths = self._untested_paths - paths
        if self._trial_count == WARNING_TRIAL_COUNT and paths:
            logger.warning(
                "steps read %s as earlier steps have left it, so each new value makes this group "
                "compute a step up to three times; if no gradient depends on it, name it in "
                "derived_attributes=",
                describe_paths(paths),
            )

    def _add_record(self, submission: StepSubmission) -> StepSubmission:
        if (statuses := self.guard.create_statuses()) != self._packed[0]:
            self._packed = statuses, pack_record(statuses, self._core._stage)
        self._trial = self.repeated_step = None
        submission.contribution[ATTRIBUTES_KEY] = self._packed[1]
        return submission

    def _can_substitute_preview(self) -> bool:
        """Return whether the preview has computed what the step itself would."""
        if self._is_discarded or self._part_index:
            return False  # With `accumulate`, the core lacks the preview's batches.
        is_warmup_read = self._warmup is None or self._warmup.is_warmup_read
        return not is_warmup_read and self.guard.has_only_tried_reads()

    def _finish_trial(self, trial: _Trial) -> StepSubmission | None:
        assert trial.has_begun or self._core._is_step_discarded
        trial.is_finished = True
        is_finite = all(map(step_results.is_finite, self._results.values()))
        if trial.is_early and is_finite and not self._find_differences(trial.results):
            self.guard.record_early_trial(trial.reset_paths)
        self._substitution.close()
        if trial.submission is None:
            is_read = self._warmup is not None and self._warmup.is_warmup_read
            self._unusable_preview_count = self._unusable_preview_count + 1 if is_read else 0
            return None
        if trial.is_early:
            following = _Trial(self.guard.list_reset_paths(), trial.submission)
        else:
            self._compare_results(trial)
            results = *trial.earlier_results, trial.results
            following = _Trial(trial.reset_paths, trial.submission, earlier_results=results)
        if not self._votes.combine_flags(bool(self._untested_paths & following.reset_paths))[0]:
            return self._add_record(trial.submission)
        self._trial = following
        return None

    def finish_step(
        self,
        contribution: dict[str, Any],
        metrics: Metrics | None,
        weight: SupportsFloat | None,
        prepare_submission: Callable[[dict[str, Any]], StepSubmission],
    ) -> StepSubmission | None:
        """Return None if the step needs another computation before its submission."""
        if trial := self._trial:
            self._record_results(contribution, weight)
        if trial and trial.is_in_preview:
            if self._can_substitute_preview():
                submission = prepare_submission(contribution)._replace(weight=weight)
                trial.substitute = _copy_submission(submission)
            trial.is_in_preview = False
            self._substitution.close()
            return None
        if trial and self.is_in_trial:
            return self._finish_trial(trial)
        if trial:
            self._check_undone_changes(trial)
        is_contributed = not self._is_discarded and (weight is None or validate_weight(weight) > 0)
        # A periodic log of a tested statistic does not delay the update of each such step.
        is_unpredicted = self._predicts_trials and trial is None
        tested_paths = self.guard.find_tested_statistics() if is_unpredicted else set()
        paths, early_paths = self.guard.finish_computation(is_contributed=is_contributed)
        self._untested_paths = paths = paths - tested_paths
        if lost_paths := [path for path in paths if not self.guard.scanner.is_resettable(path)]:
            raise create_refusal(lost_paths, "it is too large for a test with its initial value")
        if not trial and (paths or early_paths):
            self._record_results(contribution, weight)
        if trial:
            self._compare_results(trial)
        is_expected = self._predicts_trials and self.guard.is_trial_expected()
        flags = bool(self._untested_paths), bool(early_paths), is_expected
        is_due, is_early, self._is_trial_expected = self._votes.combine_flags(*flags)
        submission = prepare_submission(contribution)
        if not (is_due or is_early):
            return self._add_record(submission)
        reset_paths = early_paths if is_early else self.guard.list_reset_paths()
        self._trial = _Trial(reset_paths, _copy_submission(submission), is_early=is_early)
        self.repeated_step = self._step
        return None

    def close(self, error: BaseException | None) -> EpochfenceError | None:
        """Return the refusal of a program that has raised `error` in a trial."""
        trial = self._trial if self._trial and self._trial.has_begun and self.is_in_trial else None
        self._substitution.close()
        self._end_state_reads()
        self.guard.recorder.close()
        executor, model = self._core._executor, self._model
        if error is None:
            _ended_steps[model] = min(executor.final_step, self._core._get_state_step(executor))
        if trial and self.guard.placeholder_paths & trial.reset_paths:
            # The placeholder raises its refusal in the program's code, where nothing records it.
            is_refusal = isinstance(error, ConfigurationError) and error.is_unsaved_change
            if is_refusal or isinstance(error, TypeError):
                return self.guard.create_missed_refusal(self.guard.placeholder_paths)
        if trial and isinstance(error, Exception) and not isinstance(error, EpochfenceError):
            finding = f"a repetition of the step with the initial value has raised {error!r}"
            return create_refusal(trial.reset_paths, finding) if trial.reset_paths else None
        is_orderly = error is None or isinstance(error, SystemExit)
        return (self._refusal or self._exit_refusal) if is_orderly else None

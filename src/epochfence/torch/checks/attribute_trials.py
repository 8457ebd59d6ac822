"""Refuses a process whose step would have another result with the job's module attributes.

The state records the attributes that the job's steps have changed. If a process has other values
after its repeated warm-up, it computes a *trial*: the same warm-up with the recorded values. A
cache, a statistic and a value that the step assigns give the same result there.
"""

import logging
from collections.abc import Callable, Collection, Mapping
from contextlib import ExitStack
from operator import attrgetter
from typing import Any

from torch import nn

from epochfence.errors import (
    UNDECLARED_STATE_PREFIX,
    EpochfenceError,
    ProgramRefusedError,
    RestartRequiredError,
)
from epochfence.protocol.steps import Step
from epochfence.state.memory import Array
from epochfence.torch.checks.attribute_record import (
    ATTRIBUTES_KEY,
    create_empty_record,
    decode_record,
    pack_record,
    select_changed_elements,
)
from epochfence.torch.checks.attribute_values import (
    ABSENT,
    EMPTY_VALUES,
    VOLATILE,
    Attribute,
    ModelValues,
    Value,
)
from epochfence.torch.checks.attribute_writes import AssignmentRecorder, substitute_values

logger = logging.getLogger(__name__)
MAX_SINGLE_TRIAL_COUNT = 8
MAX_LISTED_ATTRIBUTES = 3
_ADVICE = (
    "No heal, resume or rollback restores a module attribute or a non-persistent buffer; assign it "
    "in every step, from step.index or from the saved state"
)
_Values = dict[Attribute, Value]


def _create_restart_error(finding: str) -> RestartRequiredError:
    return RestartRequiredError(
        f"{finding}. Start this process again, as `epochfence run` does. {_ADVICE}"
    )


def _is_float(value: Value) -> bool:
    return value.is_scalar and bool(value.text) and isinstance(value.parse_scalar(), float)


def _may_be_key(value: Value) -> bool:
    return value.is_scalar and not _is_float(value)


def _is_same_batch(first: Step, second: Step) -> bool:
    get_inputs = attrgetter("index", "batch_index", "contributor_count", "consumed_batch_count")
    return get_inputs(first) == get_inputs(second)


def _split_by_name(values: _Values) -> list[_Values]:
    """A tensor keeps the scalars of its module, which may tell a step to recompute it."""
    parts = []
    for name in sorted({attribute.name for attribute in values}):
        owners = {a.module for a, value in values.items() if a.name == name and not value.is_scalar}
        parts.append({a: v for a, v in values.items() if a.name == name or a.module in owners})
    return parts[:MAX_SINGLE_TRIAL_COUNT]


class AttributeTrials:
    """Implements `Trials` of the rank's warm-up check."""

    def __init__(
        self,
        model: nn.Module,
        get_program_values: Callable[[], Mapping[str, Any]],
        stage: str | None,
        *,
        has_partial_warmups: bool,
    ) -> None:
        self._model, self._stage = ModelValues(model), stage
        self._get_program_values = get_program_values
        self._has_partial_warmups = has_partial_warmups
        self._record = create_empty_record()
        self._record_revision = 0
        self._step: Step | None = None
        self._has_computed = self._has_contributed = False
        self._computed_text = ""
        """The state's record as of this process's last computation."""
        self._trained: set[Attribute] = set()
        """The attributes that this process has changed in steps that were no warm-ups."""
        self._derived: set[Attribute] = set()
        """Those that it has changed since, or assigned before the first step of a later loop."""
        self._counters: set[Attribute] = set()
        """Those that its last computation has changed."""
        self._cached: set[Attribute] = set()
        """Those that may be a cache of the group's batch, which another group's need not equal."""
        self._warmup_recorder: AssignmentRecorder | None = None
        """It is nested in `_recorder`, and open only during one warm-up."""
        self._warmup_assignments: set[Attribute] = set()
        """Those that the last computation, a warm-up, has assigned even with an equal value."""
        self._due: list[_Values] = []
        self._may_split = False
        self.is_in_trial = False
        self._substitutions = ExitStack()
        self._required: list[tuple[_Values, EpochfenceError]] = []
        """The next step must assign one attribute of each entry, or else raises its error."""
        self._recorder: AssignmentRecorder | None = None
        self._is_between_loops = False
        self._error: EpochfenceError | None = None

    @property
    def has_tensor_elements(self) -> bool:
        return any(value.positions for value in self._due[0].values())

    def _get_record_text(self) -> str:
        return str(self._get_program_values().get(ATTRIBUTES_KEY, ""))

    def _record_assignments(self, attributes: Collection[Attribute]) -> None:
        self._derived |= self._take_assignments()
        self._recorder = AssignmentRecorder(self._model, attributes)

    def _record_required_assignments(self) -> None:
        self._record_assignments({each for values, _ in self._required for each in values})

    def _take_assignments(self) -> set[Attribute]:
        recorder, self._recorder = self._recorder, None
        return recorder.close() if recorder else set()

    def _close_computation(self) -> set[Attribute]:
        """Return the attributes that the computation has assigned, if it was a warm-up."""
        self._substitutions.close()
        recorder, self._warmup_recorder = self._warmup_recorder, None
        return recorder.close() if recorder else set()

    def close(self) -> None:
        self._close_computation()
        self._take_assignments()

    # Comparison with the job's values.

    def _decode_values(self, text: str) -> _Values:
        """Return the job's values. After a rollback, it may not have changed an attribute yet."""
        record, initial_values = decode_record(text, self._stage), self._model.initial_values
        unchanged = self._trained if record.is_complete else ()
        return {a: value for a, value in initial_values.items() if a in unchanged} | record.values

    def _find_substitute(self, attribute: Attribute, saved: Value) -> Value | None:
        """Return the part of `saved` that differs from this process's value, if there is one."""
        module = self._model.find_module(attribute)
        if module is None or (own := self._model.get_value(attribute)) is VOLATILE:
            return None
        if saved.kind != own.kind:
            return saved
        if not saved.elements:
            return None if saved.text == own.text else saved
        item_bytes = getattr(module, attribute.name).element_size()
        part = select_changed_elements(saved, own, item_bytes)
        return part if part.elements else None

    def _is_substitutable(self, attribute: Attribute, saved: Value) -> bool:
        """Between different kinds, only None and a whole tensor are exact substitutes."""
        own = self._model.get_value(attribute)
        if saved in EMPTY_VALUES and own.elements:
            # A record omits a VOLATILE tensor, but may have the key that guards it.
            return attribute not in self._cached
        return saved.kind == own.kind or (own in EMPTY_VALUES and saved.is_whole_tensor)

    def _select_substitutes(self, saved_values: _Values) -> _Values:
        """A flag or a length may guard a value that no record holds, such as a larger cache."""
        values = {a: s for a, v in saved_values.items() if (s := self._find_substitute(a, v))}
        unknown = {a for a, v in values.items() if not self._is_substitutable(a, v)}
        modules = {attribute.module for attribute in unknown}
        return {
            attribute: value
            for attribute, value in values.items()
            if attribute not in unknown and (attribute.module not in modules or _is_float(value))
        }

    def _describe_values(self, values: _Values) -> str:
        def describe_value(value: Value) -> str:
            if value.text:
                return repr(value.parse_scalar())
            return "a tensor" if value.elements else "absent" if value == ABSENT else "None"

        texts = [
            f"{attribute} is {describe_value(value)} in the job and "
            f"{describe_value(self._model.get_value(attribute))} in this process"
            if not value.positions
            else f"{attribute} has other elements in the job than in this process"
            for attribute, value in values.items()
        ]
        surplus_count = len(texts) - MAX_LISTED_ATTRIBUTES
        suffix = f", and {surplus_count} more attributes differ" if surplus_count > 0 else ""
        return ", ".join(texts[:MAX_LISTED_ATTRIBUTES]) + suffix

    def _create_error(self, finding: str) -> EpochfenceError:
        if self._has_contributed:  # A new process has the initial values, which may be the job's.
            return _create_restart_error(finding)
        return ProgramRefusedError(
            f"{UNDECLARED_STATE_PREFIX}: {finding}. {_ADVICE}. If the difference is intended, set "
            "EPOCHFENCE_WARMUP_CHECK=false"
        )

    # The calls of the rank's warm-up check.

    def plan_trials(self) -> bool:
        values = self._select_substitutes(self._decode_values(self._get_record_text()))
        values = {a: v for a, v in values.items() if a in self._counters or a not in self._derived}
        self._due, self._required = [values] if values else [], []
        self._may_split = self._has_partial_warmups
        return bool(values)

    def finish_trial(self, differences: tuple[str, ...]) -> bool:
        values, may_split, self._may_split = self._due.pop(0), self._may_split, False
        finding = self._describe_values(values)
        if not differences:
            logger.info("warm-up check: %s, which has no effect on this step", finding)
        elif may_split and len(parts := _split_by_name(values)) > 1:
            self._due = parts
        else:
            finding += f", which changes {', '.join(differences[:MAX_LISTED_ATTRIBUTES])}"
            if self._has_partial_warmups and self._counters.isdisjoint(values):
                # A callback that a framework's warm-up skips may still assign the value.
                self._required.append((values, self._create_error(finding)))
                self._record_required_assignments()
            else:
                self._error = self._create_error(finding)
        return bool(self._due or self._error)

    # The calls of the Replica.

    def create_retry_error(self) -> RestartRequiredError:
        """The program has raised an exception in a trial, and its next process skips them."""
        return RestartRequiredError(
            f"the program failed in a warm-up with the job's module attributes "
            f"({self._describe_values(self._due[0])}). Start this process again, as `epochfence "
            "run` does: it keeps its own values, so make sure that no gradient depends on them"
        )

    def end_loop(self, *, is_empty: bool) -> None:
        """`is_empty` means that no process has a step in this loop."""
        self._close_computation()
        if is_empty and self._is_between_loops:
            return
        self._derived |= self._model.find_changes()
        self._is_between_loops = True
        if not (self._has_contributed or self._required):
            self._take_assignments()  # Those before the loop that has ended are outdated.
            self._record_assignments(decode_record(self._get_record_text(), self._stage).values)

    def _begin_later_loop(self, *, is_inside_loop: bool) -> None:
        """Every process repeats the changes between two loops, so no record needs them."""
        self._is_between_loops, changes = False, self._model.find_changes()
        for attribute in changes:
            self._model.initial_values.pop(attribute, None)
        assigned = set() if self._required else self._take_assignments()
        self._derived = set() if is_inside_loop else self._derived | changes | assigned

    def _require_missed_changes(self, *, is_inside_loop: bool) -> None:
        """A process that continues after steps of other groups computes no further warm-up.

        An attribute that differed at its last computation has passed a check, or differs by group.
        """
        previous, current = map(self._decode_values, (self._computed_text, self._get_record_text()))
        passed = {a for a, v in previous.items() if self._find_substitute(a, v)} - self._counters
        # The group that has written the record may never have filled this process's cache.
        passed |= self._cached | {
            attribute
            for attribute, value in self._model.initial_values.items()
            if value in EMPTY_VALUES
            and value == current.get(attribute)
            and self._model.get_value(attribute).elements
        }
        for attribute, value in self._select_substitutes(current).items():
            if attribute not in passed and previous.get(attribute) != current[attribute]:
                text = self._describe_values({attribute: value})
                finding = f"{text}, which has missed the step that changed it"
                self._required.append(({attribute: value}, _create_restart_error(finding)))
                if is_inside_loop:  # Only the coming step can replace the job's value.
                    self._derived.discard(attribute)
                    self._warmup_assignments.discard(attribute)
        self._record_required_assignments()

    def _check_required_assignments(self) -> None:
        assigned, required = self._take_assignments() | self._derived, self._required
        current = self._decode_values(self._get_record_text()) if required else {}
        differing = self._select_substitutes(current).keys()
        for values, error in required:
            if assigned.isdisjoint(values) and not differing.isdisjoint(values):
                raise error

    def begin_step(self, step: Step, *, is_inside_loop: bool, is_trial: bool) -> None:
        if self._error:
            raise self._error
        self._close_computation()
        if self._is_between_loops:
            self._begin_later_loop(is_inside_loop=is_inside_loop)
        previous, self._step = self._step, step
        # With another batch, the trial's result is discarded, and its step may refill a cache.
        # Restoring only the substituted values would then leave a key with another key's tensor.
        self.is_in_trial = is_trial and previous is not None and _is_same_batch(step, previous)
        if self.is_in_trial:
            self._substitutions = substitute_values(self._model, self._due[0], self._counters)
            return
        if previous and previous.index < step.index - 1:
            self._require_missed_changes(is_inside_loop=is_inside_loop)
        if step.is_warmup:
            saved_values = self._decode_values(self._get_record_text())
            differing = [a for a, value in saved_values.items() if self._find_substitute(a, value)]
            self._warmup_recorder = AssignmentRecorder(self._model, differing)

    def _select_cached(self, changes: set[Attribute], step_index: int) -> set[Attribute]:
        """A cache is filled in a restarted process's first step, or changes with a key."""
        if step_index > 1 and not self._has_computed:
            return changes
        new_values = {each: self._model.get_value(each) for each in changes - self._counters}
        modules = {a.module for a, value in new_values.items() if _may_be_key(value)}
        return {attribute for attribute in changes if attribute.module in modules}

    def finish_step(self, *, is_contributed: bool) -> Array:
        """Return the step's record. A warm-up and a step of weight zero are not contributed."""
        assigned = self._close_computation()
        if self.is_in_trial:
            self.is_in_trial = False
            return self._record
        changes, index = self._model.find_changes(), self._step.index if self._step else 0
        self._cached |= self._select_cached(changes, index)
        self._counters, self._computed_text = changes, self._get_record_text()
        # A trial would not repeat an assignment that a guard has skipped in this repetition.
        # An assignment in each repetition, such as `scale *= 1`, may keep the job's value.
        self._derived |= changes | (self._warmup_assignments - assigned)
        self._warmup_assignments, self._has_computed = assigned, True
        if is_contributed:
            self._check_required_assignments()
            self._trained |= self._derived
            self._derived, self._required, self._has_contributed = set(), [], True
        if self._record_revision != self._model.revision:
            self._record = pack_record(self._model, self._stage)
            self._record_revision = self._model.revision
        return self._record

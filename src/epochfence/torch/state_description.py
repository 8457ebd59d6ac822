"""Describes the saved state by the program's names, for a comparison between two Replicas."""

import json
from collections.abc import Collection, Iterator
from typing import Any

from epochfence.errors import create_unsaved_change_error
from epochfence.member.state_handover import Description, StateHandover, describe_arrays
from epochfence.torch.auxiliary.json_values import format_json
from epochfence.torch.model.parameters import MODEL_PREFIX, strip_wrappers
from epochfence.torch.training_state import TrainingState
from epochfence.torch.update_format import REQUIRES_GRAD_KEY

RATE_KEYS = frozenset({"lr", "initial_lr", "base_lrs", "_last_lr"})
"""An override of the learning rate replaces all of these."""


def _iter_entries(path: str, encoded: Any) -> Iterator[tuple[str, str]]:
    """Yield the path and the text of each value in a result of `encode_value`."""
    match encoded:
        case ["dict", *items]:
            for key, item in items:
                yield from _iter_entries(f"{path}[{key!r}]", item)
        case ["list", *items] if items:
            for index, item in enumerate(items):
                yield from _iter_entries(f"{path}[{index}]", item)
        case ["tuple", *items] if items:
            yield path, repr([text for item in items for _, text in _iter_entries(path, item)])
        case ["original", item]:  # A tensor that a step has added is the next Replica's original.
            yield from _iter_entries(path, item)
        case _:
            yield path, format_json(encoded)


def describe_training_state(state: TrainingState, *, is_live: bool = False) -> Description:
    """With `is_live`, auxiliary state is read from the program's objects."""
    arrays = {k: v for k, v in state.arrays.items() if k not in state.auxiliary.arrays}
    description = describe_arrays({strip_wrappers(k): array for k, array in arrays.items()})
    # The arrays share the parameters' memory, so a write after the last loop is in them.
    for name in state.parameters.list_written_names():
        description[repr(strip_wrappers(MODEL_PREFIX + name))] = "written outside an update"
    entries = state.auxiliary.describe_saved_entries()
    if is_live:
        entries |= state.auxiliary.describe_live_entries()
        entries[REQUIRES_GRAD_KEY] = state.encode_requires_grad()
    for name in ("param_groups", "the scheduler"):
        values = dict(_iter_entries(name, json.loads(entries.pop(name))))
        description |= values
        if name == "the scheduler":  # Another class could not load its state.
            description["the scheduler's attributes"] = repr(list(values))
    if state.auxiliary.is_initial:
        del entries[REQUIRES_GRAD_KEY]
    return description | entries


def adjust_opening(
    handover: StateHandover,
    state: TrainingState,
    override_keys: Collection[str],
    *,
    has_outer_optimizer: bool,
) -> None:
    """Add the flags with which the first loop begins, and omit what its first step will assign."""
    opening = handover.opening
    opening[REQUIRES_GRAD_KEY] = state.encode_requires_grad()
    handover.deferred_names = [REQUIRES_GRAD_KEY]
    if has_outer_optimizer:  # DiLoCo's stages may each create one, which gets the job's state.
        handover.recreatable_names = [n for n in opening if not n.startswith(f"'{MODEL_PREFIX}")]
    for key in {*override_keys, *(() if RATE_KEYS.isdisjoint(override_keys) else RATE_KEYS)}:
        for name in [name for name in opening if f"[{key!r}]" in name]:
            del opening[name]


def record_loop_end(handover: StateHandover, state: TrainingState) -> None:
    if handover.is_enabled:
        handover.loop_end = describe_training_state(state, is_live=True)


def check_first_flags(handover: StateHandover, state: TrainingState) -> None:
    """A Replica is created with `requires_grad=True`, so only a step shows a lost change."""
    saved_mask = handover.replaced_entries.pop(REQUIRES_GRAD_KEY, None)
    if (
        saved_mask
        and saved_mask == state.encode_requires_grad() == state.auxiliary.requires_grad_mask
    ):
        raise create_unsaved_change_error(
            "requires_grad changed between two stages, and the job's saved flags have replaced "
            "that change. To change the flags, assign them inside the stage's first step. To keep "
            "them, assign the previous stage's flags after creating the Replica, before its loop"
        )

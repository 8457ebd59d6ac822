"""The callbacks' states before an epoch's start hook, which a repetition of that hook needs.

The saved step has later states, to which the hook would apply its change a second time.
"""

import copy
from collections.abc import Mapping
from contextlib import suppress
from typing import Any

from epochfence.errors import ConfigurationError
from epochfence.torch.auxiliary.json_values import format_value

MAX_TOTAL_BYTES = 1024
"""The epoch's first step carries these states, and may change only 4 KiB."""
_RECORD_KEY = "epoch_start_states"


def store_epoch_start_states(values: dict[str, Any], epoch: int, states: Mapping[str, Any]) -> None:
    """`values` is saved with each step. It gets the smallest `states`, up to MAX_TOTAL_BYTES."""
    byte_counts = {}
    for key, state in states.items():
        with suppress(ConfigurationError):  # The hook may replace a value that cannot be saved.
            byte_counts[key] = len(key) + len(format_value(state))
    selected, remaining_bytes = {}, MAX_TOTAL_BYTES
    for key in sorted(byte_counts, key=byte_counts.__getitem__):
        if (remaining_bytes := remaining_bytes - byte_counts[key]) >= 0:
            selected[key] = copy.deepcopy(states[key])
    values.pop(_RECORD_KEY, None)
    if selected:
        values[_RECORD_KEY] = {"epoch": epoch, "states": selected}


def copy_epoch_start_states(values: Mapping[str, Any], epoch: int) -> dict[str, Any]:
    """The result is empty for an epoch that a release before 0.7.0 has begun."""
    record = values.get(_RECORD_KEY)
    return copy.deepcopy(record["states"]) if record and record["epoch"] == epoch else {}

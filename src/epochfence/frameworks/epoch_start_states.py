"""The callbacks' states before an epoch's start hook, which a repetition of that hook needs.

The saved step has later states, to which the hook would apply its change a second time. But if
other hooks have changed a state since, the start hook may be what assigns that change after a
resume, so it gets the saved state.
"""

import copy
import hashlib
from collections.abc import Mapping
from contextlib import suppress
from typing import Any

from epochfence.errors import ConfigurationError
from epochfence.torch.auxiliary.json_values import format_value

MAX_TOTAL_BYTES = 1024
"""The epoch's first step carries these states, and may change only 4 KiB."""
_RECORD_KEY = "epoch_start_changes"


def _compute_digest(state: Any) -> str:
    return hashlib.blake2b(format_value(state).encode(), digest_size=8).hexdigest()


def store_epoch_start_states(
    values: dict[str, Any], epoch: int, earlier: Mapping[str, Any], later: Mapping[str, Any]
) -> None:
    """`values` is saved with each step. `earlier` precedes the hook, and `later` follows it.

    Of the states that the hook has changed, it gets the smallest, up to MAX_TOTAL_BYTES.
    """
    entries, byte_counts = {}, {}
    for key in sorted(earlier.keys() & later.keys()):
        with suppress(ConfigurationError):  # The hook may replace a value that cannot be saved.
            if (digest := _compute_digest(later[key])) != _compute_digest(earlier[key]):
                entries[key] = [earlier[key], digest]
                byte_counts[key] = len(key) + len(format_value(entries[key]))
    selected, remaining_bytes = {}, MAX_TOTAL_BYTES
    for key in sorted(byte_counts, key=byte_counts.__getitem__):
        if (remaining_bytes := remaining_bytes - byte_counts[key]) >= 0:
            selected[key] = copy.deepcopy(entries[key])
    values.pop(_RECORD_KEY, None)
    if selected:
        values[_RECORD_KEY] = {"epoch": epoch, "entries": selected}


def copy_epoch_start_states(
    values: Mapping[str, Any], epoch: int, saved: Mapping[str, Any]
) -> dict[str, Any]:
    """Return the earlier states of the callbacks whose `saved` state is the hook's result.

    The result is empty for an epoch that a release before 0.7.0 has begun.
    """
    record = values.get(_RECORD_KEY)
    entries = record["entries"] if record and record["epoch"] == epoch else {}
    return {
        key: copy.deepcopy(state)
        for key, (state, digest) in entries.items()
        if key in saved and _compute_digest(saved[key]) == digest
    }

"""The callbacks' states before an epoch's start hook, which a repetition of that hook needs.

The saved step has later states, to which the hook would apply its change a second time. But if
other hooks have changed a state since, the start hook may be what assigns that change after a
resume, so it first gets the saved state. Only the entries that it then changes again are reverted.
"""

import copy
import hashlib
from collections.abc import Mapping
from contextlib import suppress
from typing import Any

from epochfence.errors import ConfigurationError
from epochfence.torch.auxiliary.json_values import format_value

MAX_TOTAL_BYTES = 1024
"""The epoch's first step carries these entries, and may change only 4 KiB."""
_RECORD_KEY = "epoch_start_entries"
_States = Mapping[str, Mapping[Any, Any]]


def compute_state_digest(state: Any) -> str:
    """Return an empty string for a value that cannot be saved."""
    with suppress(ConfigurationError):
        return hashlib.blake2b(format_value(state).encode(), digest_size=8).hexdigest()
    return ""


def _select_entry(state: Mapping[Any, Any], name: Any) -> dict[Any, Any]:
    return {name: state[name]} if name in state else {}


def _compute_entry_digest(state: Mapping[Any, Any], name: Any) -> str:
    return compute_state_digest(_select_entry(state, name))


def store_epoch_start_states(
    values: dict[str, Any], epoch: int, earlier: _States, later: _States
) -> None:
    """`values` is saved with each step. `earlier` precedes the hook, and `later` follows it.

    Of the entries that the hook has changed, it gets the smallest, up to MAX_TOTAL_BYTES.
    """
    changes, incomplete_keys = [], set()
    for key in sorted(earlier.keys() & later.keys()):
        if not all(isinstance(states[key], Mapping) for states in (earlier, later)):
            continue
        for name in {**earlier[key], **later[key]}:
            digests = [_compute_entry_digest(states[key], name) for states in (earlier, later)]
            if not all(digests):  # The hook may replace a value that cannot be saved.
                incomplete_keys.add(key)
            elif digests[0] != digests[1]:
                changes.append((key, [name, _select_entry(earlier[key], name), digests[1]]))
    entries: dict[str, list[Any]] = {}
    remaining_bytes = MAX_TOTAL_BYTES
    for key, entry in sorted(changes, key=lambda change: len(format_value(change))):
        remaining_bytes -= len(format_value(entry)) + (0 if key in entries else len(key))
        if remaining_bytes >= 0:
            entries.setdefault(key, []).append(copy.deepcopy(entry))
        else:
            incomplete_keys.add(key)
    values.pop(_RECORD_KEY, None)
    if entries:
        results = {k: compute_state_digest(later[k]) for k in entries if k not in incomplete_keys}
        values[_RECORD_KEY] = {"epoch": epoch, "entries": entries, "results": results}


def _get_record(values: Mapping[str, Any], epoch: int) -> Any:
    """It is empty for an epoch that a release before 0.7.0 has begun."""
    record = values.get(_RECORD_KEY)
    return record if record and record["epoch"] == epoch else {"entries": {}, "results": {}}


def _revert_entries(state: Mapping[Any, Any], entries: list[Any]) -> dict[Any, Any]:
    reverted = dict(state)
    for name, earlier, _ in entries:
        reverted.update(earlier)
        if not earlier:
            reverted.pop(name, None)
    return copy.deepcopy(reverted)


def copy_epoch_start_states(
    values: Mapping[str, Any], epoch: int, saved: _States
) -> dict[str, Any]:
    """Return the earlier states of the callbacks whose `saved` state is the hook's result."""
    record = _get_record(values, epoch)
    return {
        key: _revert_entries(saved[key], record["entries"][key])
        for key, digest in record["results"].items()
        if key in saved and compute_state_digest(saved[key]) == digest
    }


def revert_repeated_changes(
    values: Mapping[str, Any], epoch: int, saved: _States, repeated: _States
) -> dict[str, Any]:
    """Return the states for one more call of the hook, or none if it has changed nothing twice.

    `repeated` follows a call with the states of `copy_epoch_start_states`, or else with `saved`.
    """
    exact_states, states = copy_epoch_start_states(values, epoch, saved), {}
    for key, entries in _get_record(values, epoch)["entries"].items():
        if key in saved and key in repeated and key not in exact_states:
            changed_twice = [
                (name, earlier, digest)
                for name, earlier, digest in entries
                if _compute_entry_digest(saved[key], name) == digest
                and _compute_entry_digest(repeated[key], name) != digest
            ]
            if changed_twice:
                states[key] = _revert_entries(saved[key], changed_twice)
    return exact_states | states if states else {}

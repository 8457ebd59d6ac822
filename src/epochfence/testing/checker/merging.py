"""Combines the evidence of disjoint sets of groups, as if one process had read all of them."""

from collections import Counter
from collections.abc import Callable
from operator import add
from typing import Any

from epochfence.testing.checker.evidence import Evidence

Combiner = Callable[[Any, Any], Any]


def _keep_first(first: object, _: object) -> object:
    return first


_COMBINERS: dict[str, Combiner] = {
    "announced_states": _keep_first,
    "announcements": min,
    "compute_seconds": min,
    "directing_terms": _keep_first,
    "ended_at": max,
    "faults": _keep_first,
    "follower_commits": _keep_first,
    "has_launcher": max,
    "is_declared_interrupted": max,
    "named_checkpoints": min,
    "spill_directory": _keep_first,
    "torn_fault_log_count": add,
    "values": _keep_first,
    "verified_states": _keep_first,
}
"""By field of `Evidence`, the rule for two values that are not containers."""


def _merge_values(name: str, first: Any, second: Any) -> Any:
    match first:
        case Counter() | set():
            first.update(second)
        case list():
            first.extend(second)
        case dict():
            for key, value in second.items():
                first[key] = _merge_values(name, first.get(key), value)
        case None:
            return second
        case _:
            return _COMBINERS[name](first, second)
    return first


def merge_evidence(evidence: Evidence, part: Evidence) -> None:
    """Add `part`, which is the evidence of member files only, to `evidence`. Consumes `part`."""
    for epoch in part.epochs.values():
        evidence.add_epoch(epoch.record, epoch.time)
    for step, reports in part.reported_batches.items():
        for number, batches in reports:
            evidence.add_reported_batches(number, step, batches)
    del part.epochs, part.reported_batches
    for name, value in vars(part).items():
        setattr(evidence, name, _merge_values(name, getattr(evidence, name), value))

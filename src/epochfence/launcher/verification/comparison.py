"""Finds the first saved step in which two jobs differ. No I/O."""

from dataclasses import dataclass

from epochfence.protocol.verification import TracedStep

Trace = list[list[TracedStep]]
"""The saved steps of a job from step 0 on, each with one entry per rank."""
MAX_LISTED_TENSORS = 12


@dataclass(frozen=True)
class Difference:
    step: int
    description: str
    has_other_batches: bool = False
    """The jobs gave their groups different batches, so their states are not comparable."""


def _list_differing_tensors(expected: list[TracedStep], actual: list[TracedStep]) -> list[str]:
    return [
        f"{name} (rank {rank})" if len(expected) > 1 else name
        for rank, (first, second) in enumerate(zip(expected, actual, strict=True))
        for name in sorted(first.tensor_digests.keys() | second.tensor_digests.keys())
        if first.tensor_digests.get(name) != second.tensor_digests.get(name)
    ]


def find_first_difference(expected: Trace, actual: Trace) -> Difference | None:
    for step, (first, second) in enumerate(zip(expected, actual, strict=False)):
        if first[0].batch_indexes != second[0].batch_indexes:
            batches = f"{second[0].batch_indexes} instead of {first[0].batch_indexes}"
            return Difference(step, f"step {step} has the batches {batches}", True)
        if names := _list_differing_tensors(first, second):
            tensor_count = sum(len(rank.tensor_digests) for rank in first)
            listed = names[:MAX_LISTED_TENSORS] + ["..."] * (len(names) > MAX_LISTED_TENSORS)
            counts = f"{len(names)} of {tensor_count} tensors"
            return Difference(step, f"step {step} differs in {counts}: {', '.join(listed)}")
    if len(expected) == len(actual):
        return None
    description = f"the last saved step is {len(actual) - 1} instead of {len(expected) - 1}"
    return Difference(min(len(expected), len(actual)), description)

"""The size of a fixed global batch in each step, and its division among the contributors."""

import heapq
import re
from functools import lru_cache
from itertools import accumulate, pairwise

from epochfence.errors import ConfigurationError
from epochfence.protocol.records import MAX_GROUP_COUNT, BatchCounts

MAX_BATCHES_PER_STEP = MAX_GROUP_COUNT
"""The all-reduce's sums have headroom for this many operands."""
MAX_REPRODUCIBLE_BATCH_COUNT = (1 << 14) - 1
"""The sum of this many digits of a binned gradient fits in 32 bits."""
MAX_RAMP_LENGTH = 256


def parse_batch_counts(text: str) -> BatchCounts:
    """Parse `COUNT` or `COUNT,STEP:COUNT,...`. The result of `0` is empty."""
    if text == "0":
        return ()
    subject = f"batches_per_step={text!r}"
    if not re.fullmatch(r"[0-9]{1,18}(,[0-9]{1,18}:[0-9]{1,18})*", text):
        raise ConfigurationError(f"{subject} is not COUNT or COUNT,STEP:COUNT,...")
    entries = (entry.split(":") for entry in f"1:{text}".split(","))
    counts = tuple((int(step), int(count)) for step, count in entries)
    if not all(1 <= count <= MAX_BATCHES_PER_STEP for _, count in counts):
        raise ConfigurationError(f"{subject} has a count outside 1..{MAX_BATCHES_PER_STEP}")
    if len(counts) > MAX_RAMP_LENGTH or any(a[0] >= b[0] for a, b in pairwise(counts)):
        raise ConfigurationError(
            f"{subject} needs ascending steps above 1, and at most {MAX_RAMP_LENGTH} entries"
        )
    return counts


def get_batch_count(counts: BatchCounts, step: int) -> int:
    """Return the batches of `step`, or 0 without a fixed global batch."""
    return next((count for first, count in reversed(counts) if first <= max(1, step)), 0)


def get_max_batch_count(counts: BatchCounts, first_step: int) -> int:
    later = (count for step, count in counts if step > first_step)
    return max([get_batch_count(counts, first_step), *later])


def sum_batch_counts(counts: BatchCounts, first_step: int, end_step: int) -> int:
    """Return the batches of the steps in range(`first_step`, `end_step`)."""
    return sum(
        count * max(0, min(stop, end_step) - max(start, first_step))
        for (start, count), (stop, _) in pairwise([*counts, (end_step, 0)])
    )


def add_to_shortest_lists(lengths: list[int], shares: tuple[int, ...], count: int) -> list[int]:
    """Return `lengths` after `count` additions, each to the list that then finishes first."""
    lengths = list(lengths)
    finish_times = [((lengths[i] + 1) / share, i) for i, share in enumerate(shares)]
    heapq.heapify(finish_times)
    for _ in range(count):
        index = finish_times[0][1]
        lengths[index] += 1
        heapq.heapreplace(finish_times, ((lengths[index] + 1) / shares[index], index))
    return lengths


@lru_cache(maxsize=8)
def split_batch_count(batch_count: int, shares: tuple[int, ...]) -> tuple[int, ...]:
    """Return the offset of each contributor's list in a step, and `batch_count` last.

    Each contributor gets a batch if there are enough, so that its speed stays known.
    """
    minimum = int(batch_count >= len(shares))
    extra_count = batch_count - minimum * len(shares)
    return (0, *accumulate(add_to_shortest_lists([minimum] * len(shares), shares, extra_count)))

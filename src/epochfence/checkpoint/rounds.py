"""Orders the writes and reads by which the holders of a checkpoint fill an export's files."""

from itertools import groupby
from pathlib import Path

from epochfence.protocol.records import Directory
from epochfence.protocol.uploads import ExportLocation

MAX_WRITE_ROUND_COUNT = 8
"""Further rounds would save less than an eighth of the link time of the writes."""


def _count_ranks_per_link(sources: Directory) -> int:
    """Return the length of the shortest sequence of consecutive ranks with one host address."""
    counts = (
        len(list(ranks))
        for members in sources.values()
        for _, ranks in groupby(address.host for address in members)
    )
    return min(counts, default=1)


def plan_rounds(directory: Path, sources: Directory) -> list[ExportLocation]:
    """Return the requests for the holders. Each must be complete before the next one is sent.

    Some file systems lose one of two machines' writes to a file, so all writes to a file precede
    its reads. Ranks that share a link write in different rounds, and the reads of one file then use
    the link's other direction during the writes of the next; see journal/exports-by-the-holders.md.
    """
    round_count = min(MAX_WRITE_ROUND_COUNT, _count_ranks_per_link(sources))
    writes = [ExportLocation(str(directory), "write", i, round_count) for i in range(round_count)]
    return [*writes, ExportLocation(str(directory), "verify", round_count, round_count)]

"""The largest job, and bounds on the messages that grow with it. A frame has 16 MiB."""

from itertools import pairwise

import xxhash

MAX_JOB_GROUP_COUNT = 4096
MAX_JOB_MEMBER_COUNT = 1 << 18
"""The addresses of all members are one message."""
MAX_TENSOR_DIGEST_COUNT = 1 << 15
"""This is the sum over a group's ranks."""
MAX_STATUS_SOURCE_COUNT = 1 << 18
"""This is the sum over the transfers of a status."""


def find_size_error(group_count: int, group_size: int) -> str | None:
    if group_count * group_size <= MAX_JOB_MEMBER_COUNT:
        return None
    return (
        f"groups={group_count} and group_size={group_size} make {group_count * group_size} "
        f"members, but a job has at most {MAX_JOB_MEMBER_COUNT}"
    )


def merge_tensor_digests(digests: dict[str, str], group_size: int) -> dict[str, str]:
    """Return one rank's share of the digests, with one for each range of names if needed."""
    range_count = max(1, MAX_TENSOR_DIGEST_COUNT // group_size)
    if len(digests) <= range_count:
        return digests
    items = sorted(digests.items())
    bounds = (len(items) * index // range_count for index in range(range_count + 1))
    return {
        " to ".join(
            dict.fromkeys((items[start][0], items[stop - 1][0]))
        ): xxhash.xxh3_128_hexdigest(repr(items[start:stop]).encode())
        for start, stop in pairwise(bounds)
    }

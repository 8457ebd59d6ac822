"""Maps a global batch index to sample indexes, with no state and no table."""

from dataclasses import dataclass, field

import numpy as np

from epochfence.protocol.stream_affinity import STREAM_COUNT_INPUT
from epochfence.state.memory import Array
from epochfence.torch.determinism import derive_seed

FEISTEL_ROUND_COUNT = 6


def _mix_bits(values: Array) -> Array:
    """The finalizer of SplitMix64."""
    values = (values ^ (values >> 30)) * np.uint64(0xBF58476D1CE4E5B9)
    values = (values ^ (values >> 27)) * np.uint64(0x94D049BB133111EB)
    mixed: Array = values ^ (values >> 31)
    return mixed


def permute_indexes(indexes: range, size: int, seed: int) -> list[int]:
    """Return the entries `indexes` of a pseudorandom permutation of range(`size`).

    A Feistel network permutes the next power of two, and values beyond `size` are permuted again.
    """
    bit_count = max(2, (size - 1).bit_length())
    low_bit_count = bit_count // 2
    high_bit_count = bit_count - low_bit_count
    keys = [np.uint64(derive_seed(seed, index) << 32) for index in range(FEISTEL_ROUND_COUNT)]
    values: Array = np.arange(indexes.start, indexes.stop, dtype=np.uint64)
    pending = np.arange(len(values))
    while len(pending):
        current = values[pending]
        for key in keys:
            low = current & ((1 << low_bit_count) - 1)
            high = (current >> low_bit_count) ^ (_mix_bits(low ^ key) >> (64 - high_bit_count))
            current = (low << high_bit_count) | high
        values[pending] = current
        pending = pending[current >= size]
    result: list[int] = values.tolist()
    return result


@dataclass(frozen=True)
class SampleOrder:
    """Passes over the dataset follow each other without a gap, so a batch may span two."""

    sample_count: int
    batch_size: int
    data_parallel_rank: int
    data_parallel_size: int
    seed: int
    shuffle: bool
    first_batch_index: int
    micro_batch_count: int | None = None
    """The consecutive batches that one batch index stands for."""
    source_digest: str = ""
    """Of the first items of a sampler or a stream, which then decides the order."""
    stream_count: int = 0
    """Of one data-parallel rank's stateful streams."""
    shuffle_window: int = field(default=0, repr=False)
    """`source_digest` covers it. The state has a digest of this order's `repr`."""

    def describe_inputs(self) -> dict[str, int | str]:
        """Return what determines the samples of a batch, apart from the job's seed."""
        return {
            "batch_size": self.batch_size * (self.micro_batch_count or 1),
            "dataset_length": self.sample_count,
            "shuffle": bool(self.shuffle),
            "first_batch_index": self.first_batch_index,
            "data_parallel_size": self.data_parallel_size,
            **({"sample_order": self.source_digest} if self.source_digest else {}),
            **({STREAM_COUNT_INPUT: self.stream_count} if self.stream_count else {}),
            # A stream's shuffle windows and seeds are aligned with its micro-batches.
            **({"micro_batch_size": self.batch_size} if self.stream_count else {}),
        }

    def list_parts(self, batch_index: int) -> range:
        """Return this rank's micro-batches, as indexes among those of all ranks and batches."""
        size = self.data_parallel_size * (self.micro_batch_count or 1)
        start = (self.first_batch_index + batch_index) * size
        return range(start + self.data_parallel_rank, start + size, self.data_parallel_size)

    def read_part(self, part_index: int) -> list[int]:
        position = part_index * self.batch_size
        indexes: list[int] = []
        while remaining_count := self.batch_size - len(indexes):
            pass_index, start = divmod(position + len(indexes), self.sample_count)
            offsets = range(start, min(start + remaining_count, self.sample_count))
            seed = derive_seed("pass", self.seed, pass_index)
            indexes += (
                permute_indexes(offsets, self.sample_count, seed) if self.shuffle else offsets
            )
        return indexes

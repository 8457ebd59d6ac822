"""The values that a training program gets from its Replica."""

from collections.abc import Sequence
from dataclasses import dataclass, field


@dataclass(frozen=True, slots=True)
class Step:
    index: int
    """Counts from 1, and may repeat after an abort."""
    batch_index: int
    """Equal on all ranks of a group. No batch index goes into two saved steps."""
    is_warmup: bool
    """The gradient will be discarded."""
    contributor_count: int
    """The groups that contribute to this step, as the current epoch plans it."""
    consumed_batch_count: int
    """The batches in all earlier steps, and in the jobs that this one continues."""
    batch_indexes: Sequence[int] = ()
    """With `accumulate=True`, the batches to compute. Otherwise it has only `batch_index`."""
    batch_count: int = 0
    """The batches of all groups in this step."""
    is_batch_fixed: bool = False
    """`--batches-per-step` sets `batch_count`, which thus does not shrink while a group is down."""


@dataclass(frozen=True, slots=True)
class SavedStep:
    index: int
    epoch: int
    checksum: str
    """The checksum of this rank's state, as hex."""
    batch_indexes: dict[int, int]
    """The lowest batch of each contributing group. Only a fixed global batch has others."""
    metrics: dict[str, float] = field(default_factory=dict)
    """The mean of each metric over the batches that submitted it, with their weights."""
    metric_sums: dict[str, float] = field(default_factory=dict)
    """The sums, without weights."""
    batch_lists: dict[int, tuple[int, ...]] = field(default_factory=dict)
    """All batches of each contributing group."""

    @property
    def batch_count(self) -> int:
        return sum(map(len, self.batch_lists.values()))


@dataclass(frozen=True, slots=True)
class JobRollback:
    step_index: int
    """The saved step from which the job continues. The parent's later steps are abandoned."""
    job_id: str
    parent_job_id: str

"""The saved steps of one job id. A rollback copies a prefix of its parent's."""

from dataclasses import dataclass, field

from epochfence.protocol.records import BatchLists, EpochRecord, StepValue


@dataclass
class Branch:
    saved: dict[int, StepValue] = field(default_factory=dict)
    saved_batches: dict[int, BatchLists] = field(default_factory=dict)
    saving_epochs: dict[int, EpochRecord] = field(default_factory=dict)
    """The last epoch that saved each step."""
    corrupt_steps: set[int] = field(default_factory=set)
    """Saved steps in which an epoch of one group, with nothing to compare, flipped a bit."""
    used_batches: set[int] = field(default_factory=set)
    skipped_batches: set[int] = field(default_factory=set)
    requested_skips: set[int] = field(default_factory=set)
    """The batches that the rollbacks of this branch and of its ancestors have named."""

    @property
    def saved_step(self) -> int:
        return len(self.saved) - 1

    def has_state(self, step: int, rank: int, state: str) -> bool:
        return step in self.saved and self.saved[step].checksums[rank] == state

    def truncate_steps(self, kept_step: int) -> None:
        for step in range(kept_step + 1, self.saved_step + 1):
            del self.saved[step]
            self.corrupt_steps.discard(step)
            self.used_batches.difference_update(*self.saved_batches.pop(step, {}).values())

    def create_fork(self, step: int, skipped_batches: set[int]) -> "Branch":
        fork = Branch(
            dict(self.saved),
            dict(self.saved_batches),
            dict(self.saving_epochs),
            set(self.corrupt_steps),
            set(self.used_batches),
            skipped_batches,
        )
        fork.truncate_steps(step)
        return fork

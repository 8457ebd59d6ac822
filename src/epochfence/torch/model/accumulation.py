"""Gives each batch of a list the same buffers, so that no result depends on the assignment."""

from collections.abc import Callable, Iterator, Sequence
from typing import Any

from epochfence.errors import ConfigurationError, create_unsaved_change_error
from epochfence.torch.training_state import GRADIENT_DESCRIPTION, TrainingState


class Accumulation(Sequence[int]):
    """The `batch_indexes` of a step. What precedes the first read of an entry is its prologue."""

    def __init__(
        self,
        state: TrainingState,
        batch_indexes: Sequence[int],
        is_reproducible: bool,
        seed_batch: Callable[[], None],
    ) -> None:
        self._is_reproducible, self._seed_batch = is_reproducible, seed_batch
        self._state, self._batch_indexes = state, tuple(batch_indexes)
        self._finished_count = 0
        self._buffers = state.buffers.copy_buffers()
        self._auxiliary_state = self._describe_auxiliary_state()
        self._is_in_prologue = True
        self._expected_digests: dict[str, int] = {}

    def _describe_auxiliary_state(self) -> object:
        return self._state.describe_auxiliary_state() if self._is_reproducible else None

    def _end_prologue(self) -> None:
        if self._is_in_prologue:
            self._is_in_prologue, self._buffers = False, self._state.buffers.copy_buffers()
            self._state.buffers.record_resets()
            self._auxiliary_state = self._describe_auxiliary_state()
            self._seed_batch()  # The prologue may have drawn random numbers.

    def __len__(self) -> int:
        return len(self._batch_indexes)

    def __getitem__(self, index: Any) -> Any:
        self._end_prologue()
        return self._batch_indexes[index]

    def __iter__(self) -> Iterator[int]:
        if self._is_in_prologue and self._state.has_gradients():
            raise ConfigurationError(
                "a backward pass ran before the step's first batch, so its share of the update "
                "would depend on this group's list; add that loss to the loss of every batch"
            )
        self._end_prologue()
        return iter(self._batch_indexes)

    def __repr__(self) -> str:
        return repr(self._batch_indexes)

    def __reduce__(self) -> tuple[object, ...]:
        return tuple, (self._batch_indexes,)

    @property
    def is_complete(self) -> bool:
        return self._finished_count == len(self)

    def end_batch(self) -> int:
        """Restore the buffers, and return the next batch index, or the last one at the end."""
        self._is_in_prologue = False
        self._state.buffers.load_buffers(self._buffers)
        self._finished_count += 1
        if self.is_complete:
            self._expected_digests = self._state.buffers.compute_digests()
            self._state.placeholders.assign_placeholders()
        return self._batch_indexes[min(self._finished_count, len(self) - 1)]

    def check_end(self) -> None:
        """Raise if the program has changed after the last batch what only a batch contributes."""
        self._state.placeholders.remove_placeholders()
        if self._describe_auxiliary_state() != self._auxiliary_state:
            raise create_unsaved_change_error(
                "param_groups, a scheduler, state= or requires_grad changed after the step began "
                "its batches, so with --reproducible the result could depend on this group's list; "
                "change it before the first batch, where replica.metrics has the last step's means"
            )
        digests = self._state.buffers.compute_digests()
        changed = [name for name, value in digests.items() if self._expected_digests[name] != value]
        if changed or self._state.has_gradients():
            raise create_unsaved_change_error(
                f"{changed[0] if changed else GRADIENT_DESCRIPTION} changed after the step's last "
                "batch was accumulated, so no update records it; change it before that batch's "
                "replica.backward() or accumulate_gradients()"
            )

"""Tracks which batches of a computation the program has been given, and sums their gradients."""

from collections import Counter
from collections.abc import Collection
from typing import Any

from epochfence.errors import ConfigurationError, ProgramRefusedError
from epochfence.protocol.rank_messages import Compute
from epochfence.state.batch_sum import BatchSum, BinnedSum, widen_gradients
from epochfence.state.gradients import Gradients
from epochfence.state.metrics import scale_gradients
from epochfence.state.sparse import copy_gradient


class BatchList:
    """A program that does not accumulate gets the step once per batch of the list."""

    def __init__(self, rounded_means: frozenset[str], compression: str | None) -> None:
        self._rounded_means, self._compression = rounded_means, compression
        self.is_accumulating = False
        """The program's loop takes a whole list at once."""
        self.is_summed = False
        """The current computation's gradients pass through the sum."""
        self.remaining: tuple[int, ...] = ()
        """The batches whose gradients are missing, beginning with the one in progress."""
        self.yielded: tuple[int, ...] = ()
        """The batches of the Step that the program has and has not submitted."""
        self._deferred_count = 0
        """This many batches at the end of `remaining` belong to a later Step."""
        self.is_empty = True
        """No summed batch has a gradient."""
        self._sum = BatchSum()
        self._summed: tuple[int, ...] = ()
        self._weights: list[float] = []
        """Those of `_summed`."""
        self._batch_names: frozenset[str] = frozenset()
        self._parts: dict[str, Any] = {}
        """Copies of the partial gradients of the batch in progress."""

    def _clear_sum(self) -> None:
        self._sum.clear_values()
        self._summed, self._weights, self.is_empty = (), [], True

    @property
    def total_weight(self) -> float:
        return sum(self._weights)

    def begin_computation(self, command: Compute) -> None:
        if command.is_reproducible and self._compression:
            raise ProgramRefusedError(
                f"gradient_compression={self._compression!r} rounds each group's sum, which "
                "--reproducible does not allow; omit one of them"
            )
        if command.is_reproducible != isinstance(self._sum, BinnedSum):
            self._sum = BinnedSum(self._rounded_means) if command.is_reproducible else BatchSum()
        if command.continues_sum:
            assert self._summed, "the leader continues a sum that this rank does not have"
        else:
            self._clear_sum()
        self.remaining, self.yielded = command.batch_list, ()
        self.is_summed = command.keeps_sum or command.is_reproducible or command.is_audited

    def restart_list(self) -> None:
        """Discard the sum, whose batches must be computed again."""
        self.remaining = (*self._summed, *self.remaining)
        self._clear_sum()

    @property
    def missing(self) -> tuple[int, ...]:
        """These batches of the current Step have no gradient yet."""
        return self.remaining[: len(self.remaining) - self._deferred_count]

    def begin_step(self, *, accumulate: bool, single_batch: int | None = None) -> tuple[int, ...]:
        """Return the batches of the next Step. The batch `single_batch` is a Step of its own."""
        if self.yielded and self.is_accumulating:
            self.restart_list()  # The ranks may have left that Step at different batches.
        self.is_accumulating, self._parts = accumulate, {}
        self.is_summed |= accumulate
        is_whole_list = accumulate and self.remaining[0] != single_batch
        self.yielded = self.remaining if is_whole_list else self.remaining[:1]
        self._deferred_count = len(self.remaining) - len(self.yielded)
        return self.yielded

    def add_parts(self, gradients: Gradients) -> None:
        widened = widen_gradients(gradients)
        self._check_new_names(widened)
        self._parts.update((name, copy_gradient(value)) for name, value in widened.items())

    def withdraw_parts(self) -> None:
        self._parts = {}

    def _check_new_names(self, gradients: Gradients) -> None:
        if repeated := self._parts.keys() & gradients.keys():
            raise ConfigurationError(f"gradient {min(repeated)!r} was submitted twice in one step")

    def add_batch(self, gradients: Gradients, weight: float, *, is_empty: bool) -> dict[str, Any]:
        """Add the batch in progress, and return all its gradients."""
        widened = widen_gradients(gradients)
        self._check_new_names(widened)
        widened |= self._parts
        if self.remaining[0] != self.yielded[0] and not self.is_accumulating:
            raise RuntimeError("an error has discarded this step's sum; call iter_steps again")
        if self._summed and (names := self._batch_names.symmetric_difference(widened)):
            raise ConfigurationError(
                f"only some batches of this step have {min(names)!r}; pass the same gradients, "
                "weight and metric names for every batch"
            )
        self._sum.add_gradients(widened)
        self._batch_names, self._parts = frozenset(widened), {}
        self._summed, self.remaining = (*self._summed, self.remaining[0]), self.remaining[1:]
        self._weights.append(weight)
        self.is_empty &= is_empty or weight == 0
        return widened

    def add_common_gradients(
        self, gradients: Gradients, weighted: Collection[str] | None
    ) -> dict[str, Any]:
        """Add tensors that stand for each batch of the Step, with that batch's weight.

        The parts that were handed over after the last batch are such tensors too. Returns all.
        """
        widened = widen_gradients(gradients)
        self._check_new_names(widened)
        widened |= self._parts
        if repeated := self._batch_names.intersection(widened):
            raise ConfigurationError(
                f"gradient {min(repeated)!r} was passed to both accumulate_gradients and "
                "submit_gradients"
            )
        self._sum.check_gradients(widened)
        names = [name for name in widened if weighted is None or name in weighted]
        scalable = {name: widened.pop(name) for name in names}
        self._sum.add_gradients(widened, len(self.yielded))
        # A mean weight would make the bits of a reproducible sum depend on the lists.
        for weight, count in Counter(self._weights[-len(self.yielded) :]).items():
            scaled = scalable if weight == 1 else scale_gradients(scalable, weight, None)
            self._sum.add_gradients(scaled, count)
        self._parts = {}
        return widened | scalable

    def end_step(self) -> None:
        self.yielded = ()

    def get_sum(self) -> dict[str, Any]:
        return self._sum.get_gradients()

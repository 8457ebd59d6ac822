"""Tells a program's change of the state outside an update from a memory fault."""

from collections.abc import Iterable

from epochfence.protocol.service_messages import StateModified


class ModificationEvidence:
    """All groups run one program, while a memory fault affects one group. Ids are of processes."""

    def __init__(self) -> None:
        self.saved_process_ids: set[int] = set()
        """The processes that computed the last step that this term has saved."""
        self._flips: dict[int, tuple[str, set[int]]] = {}
        """By group, its last digest and the contributors that have not reported the same."""
        self._suspected: StateModified | None = None
        """A change that counts as the program's, unless one of `_witness_ids` saves a step."""
        self._reporter_ids: set[int] = set()
        self._witness_ids: set[int] = set()
        """They have run the same steps as the reporter, and have reported no change."""

    @property
    def has_suspected_change(self) -> bool:
        return self._suspected is not None

    def record_saved_step(self, process_ids: set[int], *, is_adopted: bool) -> None:
        """A new process may have acknowledged an adopted step for its predecessor."""
        self.saved_process_ids = self.saved_process_ids & process_ids if is_adopted else process_ids

    def record_flip(self, group: int, digest: str, contributors: Iterable[int]) -> bool:
        """Return whether all of several contributors have now reported `digest`."""
        earlier = dict(self._flips.values()).get(digest)
        missing = set(contributors) if earlier is None else earlier
        is_last = earlier == {group}
        missing.discard(group)
        self._flips[group] = (digest, missing)
        return is_last

    def record_change(
        self, message: StateModified, reporter_ids: set[int], witness_ids: set[int]
    ) -> None:
        """A second reporter leaves no witness, since two memory faults rarely coincide."""
        if self._suspected is None:
            self._suspected, self._reporter_ids = message, reporter_ids
            self._witness_ids = witness_ids - reporter_ids
        elif not reporter_ids <= self._reporter_ids:
            self._reporter_ids |= reporter_ids
            self._witness_ids = set()

    def discard_outdated(self, saved_step: int, process_ids: Iterable[int]) -> None:
        """Forget a change once a later step is saved, or all of its reporters have ended."""
        if self._suspected and (
            saved_step > self._suspected.step or self._reporter_ids.isdisjoint(process_ids)
        ):
            self._suspected = None

    def find_error(self, process_ids: Iterable[int]) -> str | None:
        """Return the error of a change for which `process_ids` has no witness."""
        if self._suspected and self._witness_ids.isdisjoint(process_ids):
            return self._suspected.error
        return None

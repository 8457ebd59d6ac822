"""Where this term has stored each checkpoint and the updates after it."""

from collections.abc import Set
from dataclasses import dataclass

from epochfence.protocol.records import STRIPE_COPY_COUNT, Snapshot


def count_copies(holders: tuple[int, ...], groups: Set[int], data_count: int = 1) -> int:
    """Return the fewest of `groups` whose loss may destroy a chunk that is striped on `holders`."""
    missing_count = len(set(holders) - groups)
    if len(holders) <= STRIPE_COPY_COUNT or data_count > 1 or missing_count <= 1:
        return max(0, min(STRIPE_COPY_COUNT, len(holders)) - missing_count)
    is_present = [group in groups for group in holders + holders[: STRIPE_COPY_COUNT - 1]]
    return min(sum(is_present[i : i + STRIPE_COPY_COUNT]) for i in range(len(holders)))


@dataclass(slots=True)
class _Placement:
    holders: tuple[int, ...]
    data_count: int
    verified_holders: set[int]
    """Those whose sessions and disks have not failed since the placement was recorded."""


class CopyLedger:
    def __init__(self) -> None:
        self._placements: dict[Snapshot, list[_Placement]] = {}
        """By complete checkpoint, its own placement and those of the later updates."""
        self._write_placements: list[_Placement] = []
        """The same for the checkpoint that is being written."""

    def start_write(
        self, holders: tuple[int, ...], update_holders: tuple[int, ...], data_count: int
    ) -> None:
        """The last two arguments describe the updates of the current epoch."""
        self._write_placements = [
            _Placement(holders, 1, set(holders)),
            _Placement(update_holders, data_count, set(update_holders)),
        ]

    def complete_write(self, snapshot: Snapshot) -> None:
        self._placements[snapshot], self._write_placements = self._write_placements, []

    def record_epoch(self, holders: tuple[int, ...], data_count: int) -> None:
        for placements in (self._write_placements, *self._placements.values()):
            if placements:
                placements.append(_Placement(holders, data_count, set(holders)))

    def distrust_holders(self, groups: Set[int]) -> None:
        for placements in (self._write_placements, *self._placements.values()):
            for placement in placements:
                placement.verified_holders.difference_update(groups)

    def delete_earlier_checkpoints(self, step: int) -> None:
        for snapshot in [each for each in self._placements if each.step < step]:
            del self._placements[snapshot]

    def is_stored_on(self, checkpoint: Snapshot | None, groups: Set[int]) -> bool:
        """Return whether `groups` have every stripe of `checkpoint` and of each later update."""
        placements = self._placements.get(checkpoint, []) if checkpoint else []
        return bool(placements) and all(
            (p.verified_holders & groups).issuperset(p.holders) for p in placements
        )

    def count_verified_copies(self, checkpoint: Snapshot | None, groups: Set[int]) -> int:
        """Return the fewest copies that `groups` have of `checkpoint` and of each later update."""
        placements = self._placements.get(checkpoint, []) if checkpoint else []
        return min(
            (
                count_copies(p.holders, p.verified_holders & groups, p.data_count)
                for p in placements
            ),
            default=0,
        )

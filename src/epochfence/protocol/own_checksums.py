"""A leader sends each rank only its own checksums. All would be 72 MB per step at 1,024 ranks."""

from collections.abc import Callable
from typing import Any

from msgspec.structs import replace

from epochfence.protocol import rank_messages as ranks
from epochfence.protocol.records import Checksums, Snapshot, StepValue
from epochfence.protocol.service_messages import Follow
from epochfence.protocol.uploads import UploadStripe

CHECKSUM_FIELDS: dict[type, tuple[str, ...]] = {
    ranks.CommitStep: ("value",),
    ranks.CopyStripe: ("snapshot",),
    ranks.EnterEpoch: ("value",),
    ranks.FetchUpdate: ("value",),
    ranks.Heal: ("snapshot", "target", "checkpoint"),
    ranks.KeepStripes: ("stripes",),
    ranks.WriteStripe: ("snapshot",),
    Follow: ("target",),
    UploadStripe: ("snapshot",),
}
"""By command, the fields that hold one checksum per rank."""


def _convert_field(value: Any, convert: Callable[[Checksums], Checksums]) -> Any:
    if type(value) is StepValue:
        return StepValue(value.step, convert(value.checksums), convert(value.update_checksums))
    if type(value) is Snapshot:
        return Snapshot(value.step, convert(value.checksums))
    if type(value) is tuple:
        return tuple(_convert_field(item, convert) for item in value)
    return value


def _convert_command(
    command: ranks.RankCommand, convert: Callable[[Checksums], Checksums]
) -> ranks.RankCommand:
    if (names := CHECKSUM_FIELDS.get(type(command))) is None:
        return command
    return replace(command, **{n: _convert_field(getattr(command, n), convert) for n in names})


def select_own_checksums(command: ranks.RankCommand, rank: int) -> ranks.RankCommand:
    """Return the wire form of `command` for `rank`."""
    if type(command) is ranks.CommitStep:  # Every step has one, and this takes a tenth of the time.
        value, own = command.value, slice(rank, rank + 1)
        own_value = StepValue(value.step, value.checksums[own], value.update_checksums[own])
        return ranks.CommitStep(own_value, command.epoch)
    return _convert_command(command, lambda checksums: checksums[rank : rank + 1])


def select_block_checksums(command: ranks.RankCommand, block: slice) -> ranks.RankCommand:
    """Return `command` for the aggregator of the ranks in `block`, which selects their own."""
    return _convert_command(command, lambda checksums: checksums[block])


def expand_own_checksums(command: ranks.RankCommand, rank: int) -> ranks.RankCommand:
    """Move the received checksums back to index `rank`. Those of other ranks are unknown."""
    return _convert_command(command, lambda checksums: checksums and ("",) * rank + checksums)

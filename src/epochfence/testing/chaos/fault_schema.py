"""The `[[faults]]` tables of a scenario file. docs/chaos.md describes every key."""

import math
import re
from typing import Annotated, Literal

import msgspec

from epochfence.protocol.status import StallKind

Index = Annotated[int, msgspec.Meta(ge=0)]
Count = Annotated[int, msgspec.Meta(ge=1)]
Seconds = Annotated[float, msgspec.Meta(ge=0, le=1e6)]
Duration = Annotated[float, msgspec.Meta(ge=0)]
"""`inf` lasts until the end of the run."""
Rate = Annotated[float, msgspec.Meta(gt=0, le=1e15)]
Phase = Literal[
    "compute", "reduce", "reduced", "apply", "write", "acknowledge", "commit", "checkpoint"
]
ChannelName = Literal["service", "group", "collective", "chunks", "probe"]
DiskState = Literal["kept", "empty", "old", "corrupt", "truncated"]
HEAL_ROLES = ("joiner", "source", "bystander")


class Table(msgspec.Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    """Base class of all tables of a scenario file."""


class GroupRange(Table, frozen=True):
    first: Index
    last: Index


Role = Literal[
    "joiner", "source", "bystander", "random", "previous", "service", "members", "everything"
]
Target = Role | Annotated[tuple[Index, ...], msgspec.Meta(min_length=1)] | GroupRange


def list_groups(target: Target | None) -> tuple[int, ...] | range:
    """Return the groups that `target` names by index."""
    if isinstance(target, GroupRange):
        return range(target.first, target.last + 1)
    return target if isinstance(target, tuple) else ()


def check_pattern(key: str, pattern: str) -> None:
    try:
        re.compile(pattern)
    except re.error as error:
        raise ValueError(f"{key}={pattern!r} is not a regular expression: {error}") from error


def _get_kind(class_name: str) -> str:
    return re.sub("(?<!^)(?=[A-Z])", "_", class_name).lower()


class Fault(Table, frozen=True, kw_only=True, tag_field="kind", tag=_get_kind):
    target: Target
    count: Count = 1
    rank: Index | None = None
    after: Literal["injection", "end", "progress", "recovery", "transfer"] = "injection"
    at_seconds: Seconds = 0.0
    at_step: Index = 0
    delay: Seconds = 0.0
    jitter: Seconds = 0.0
    copy_fraction: Annotated[float, msgspec.Meta(ge=0, le=1)] | None = None
    phase: Phase | None = None
    repeat: Count = 1
    period: Seconds = 0.0
    duration: Duration = 0.0
    outlasts_later_faults: bool = False
    stall_kind: StallKind | None = None
    stall_reason: str = ""
    is_final: bool = False

    def __post_init__(self) -> None:
        check_pattern("stall_reason", self.stall_reason)
        if self.stall_reason and not self.stall_kind:
            raise ValueError("stall_reason needs stall_kind")
        if self.phase and self.waits_for_copy:
            raise ValueError("phase excludes copy_fraction and the targets of a heal")
        if self.count > 1 and self.target not in ("random", "bystander"):
            raise ValueError('count needs target = "random" or "bystander"')

    @property
    def kind(self) -> str:
        return _get_kind(type(self).__name__)

    @property
    def waits_for_copy(self) -> bool:
        return self.copy_fraction is not None or self.target in HEAL_ROLES

    @property
    def is_permanent(self) -> bool:
        return self.duration == math.inf


class Kill(Fault, frozen=True, kw_only=True):
    disk: DiskState = "kept"
    disk_groups: tuple[Index, ...] | None = None
    service_disk: DiskState = "kept"
    moves_service: bool = False


class PowerLoss(Kill, frozen=True, kw_only=True):
    target: Target = "everything"


class Start(Fault, frozen=True): ...


class Pause(Fault, frozen=True): ...


class Terminate(Fault, frozen=True): ...


class Drain(Fault, frozen=True):
    force: bool = False


class CopyDisk(Fault, frozen=True): ...


class CorruptDisk(Fault, frozen=True): ...


class Duplicate(Fault, frozen=True, kw_only=True):
    shares_disk: bool = False


class SecondService(Fault, frozen=True, kw_only=True):
    target: Literal["service"] = "service"


class ForceRecovery(Fault, frozen=True, kw_only=True):
    target: Literal["service"] = "service"
    drops_incomplete_step: bool = False


class Resize(Fault, frozen=True, kw_only=True):
    target: Literal["service"] = "service"
    groups: Count
    min_replicas: Count


class Rollback(Fault, frozen=True, kw_only=True):
    target: Literal["service"] = "service"
    checkpoint_age: Index = 0
    """0 is the newest retained checkpoint."""
    skipped_batch_count: Index = 0


class AgentFault(Fault, frozen=True):
    """A fault that the target process applies to itself."""


class TrainerFault(AgentFault, frozen=True):
    """A fault of a member's training thread."""


class Hang(TrainerFault, frozen=True): ...


class HoldGil(TrainerFault, frozen=True, kw_only=True):
    duration: Seconds = 5.0


class Slow(TrainerFault, frozen=True, kw_only=True):
    seconds: Seconds


class FlipMemory(TrainerFault, frozen=True):
    in_update: bool = False


class NonFiniteGradient(TrainerFault, frozen=True): ...


class ClockJump(AgentFault, frozen=True, kw_only=True):
    seconds: Annotated[float, msgspec.Meta(ge=-1e9, le=1e9)]


class FullDisk(AgentFault, frozen=True): ...


class BrokenDisk(AgentFault, frozen=True): ...


class SlowDisk(AgentFault, frozen=True, kw_only=True):
    seconds: Seconds


class LimitChunkRate(AgentFault, frozen=True, kw_only=True):
    bytes_per_second: Rate


class NetworkFault(Fault, frozen=True, kw_only=True):
    peers: Literal["service", "members"] | tuple[Index, ...] | GroupRange | None = None
    direction: Literal["both", "outgoing", "incoming"] = "both"
    channels: tuple[ChannelName, ...] = ()


class Partition(NetworkFault, frozen=True): ...


class HoldTraffic(NetworkFault, frozen=True): ...


class ResetConnections(NetworkFault, frozen=True): ...


class DelayTraffic(NetworkFault, frozen=True, kw_only=True):
    seconds: Seconds


class LimitRate(NetworkFault, frozen=True, kw_only=True):
    bytes_per_second: Rate


class FlipWire(NetworkFault, frozen=True, kw_only=True):
    min_bytes: Count = 1


class TruncateWire(NetworkFault, frozen=True, kw_only=True):
    min_bytes: Count = 2
    closes_connection: bool = True


AnyAgentFault = (
    Hang | HoldGil | Slow | FlipMemory | NonFiniteGradient | ClockJump | FullDisk | BrokenDisk
    | SlowDisk | LimitChunkRate
)  # fmt: skip
AnyFault = (
    AnyAgentFault | Kill | PowerLoss | Start | Pause | Terminate | Drain | CopyDisk | CorruptDisk
    | Duplicate | SecondService | ForceRecovery | Partition | HoldTraffic | ResetConnections
    | Resize | Rollback | DelayTraffic | LimitRate | FlipWire | TruncateWire
)  # fmt: skip

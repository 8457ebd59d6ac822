"""Messages between the service and the launchers of a pool, and the record of each machine.

A position is a range of `members_per_machine` consecutive members, like a launcher's index.
"""

from typing import Literal

from msgspec import field

from epochfence.protocol.records import Address, Message, Record

EpochKey = tuple[int, int]
"""This is a job's generation and an epoch's number. A job's later epochs have higher keys."""
NO_EPOCH: EpochKey = (0, 0)

CordonKind = Literal["operator", "health_check", "crashes", "straggler", "audit"]
ProgramPhase = Literal["starting", "open", "closed", "drained"]
MachineState = Literal["training", "starting", "waiting", "leaving", "spare", "cordoned", "absent"]


class PoolShape(Record, frozen=True):
    group_size: int
    members_per_machine: int

    @property
    def machines_per_group(self) -> int:
        return max(1, self.group_size // self.members_per_machine)

    def count_positions(self, group_count: int) -> int:
        return -(-group_count * self.group_size // self.members_per_machine)

    def get_groups(self, position: int) -> range:
        first = position * self.members_per_machine // self.group_size
        return range(first, first + max(1, self.members_per_machine // self.group_size))

    def get_ranks(self, position: int) -> range:
        first = position * self.members_per_machine % self.group_size
        return range(first, first + min(self.members_per_machine, self.group_size))

    def find_position(self, group: int, rank: int) -> int:
        return (group * self.group_size + rank) // self.members_per_machine

    def describe_position(self, position: int) -> str:
        groups, ranks = self.get_groups(position), self.get_ranks(position)
        if self.machines_per_group == 1:
            return _format_range("group", groups)
        return f"{_format_range('rank', ranks)} of group {groups.start}"


def _format_range(noun: str, values: range) -> str:
    return f"{noun} {values[0]}" if len(values) == 1 else f"{noun}s {values[0]}-{values[-1]}"


class Cordon(Record, frozen=True):
    kind: CordonKind
    reason: str


class MachineRecord(Record, frozen=True):
    """A machine syncs this before it acts on it, so the pool needs no log of its own."""

    machine_id: str
    job_id: str | None = None
    """A spare stores the job's id too, so that its empty directories prove no job new."""
    position: int | None = None
    recorded_epochs: dict[int, EpochKey] = field(default_factory=dict)
    """By position, this is an epoch that had the machine there. Others are provisional."""
    cordon: Cordon | None = None
    runs_standby: bool = False

    def get_recorded_epoch(self, position: int | None) -> EpochKey:
        return NO_EPOCH if position is None else self.recorded_epochs.get(position, NO_EPOCH)


class MachineReport(Message, frozen=True):
    """A launcher sends this first, after each change, and in answer to each AssignMachine."""

    record: MachineRecord
    shape: PoolShape
    process_id: int
    host: str
    hostname: str = ""
    failure_domain: str = ""
    launcher_id: str | None = None
    """The running members have this in their Hello. It is None while no member runs."""
    has_trained: bool = False
    """This launcher has seen a saved step being added, so the job is not in a cold start."""
    crash_count: int = 0
    """This counts the failures of its own members since the launcher started."""
    crash_cause: str = ""
    health_error: str = ""
    standby_count: int = 0
    """The pool should have this many standbys."""
    has_fixed_service: bool = False
    """The launcher's options make it run a service or a standby."""
    standby_address: Address | None = None
    is_resuming: bool = False
    """This launcher has started on a stored job, less than the time of a cold start ago."""
    program_phase: ProgramPhase = "starting"
    """It is `closed` if a program has closed its Replica, and `open` if all have an open one.

    It is `drained` if a drain has ended a group, and the machine's other groups still run.
    """
    start_seconds: float | None = None
    """This is the longest time from a start of its programs until their group had connected."""
    write_error: str = ""
    """The last write of `record` has failed with this error, so a restart may undo it."""


class AssignMachine(Message, frozen=True):
    """This is the state that a machine must adopt. Applying it twice changes nothing."""

    position: int | None
    epoch: EpochKey
    """This is the newest epoch that the sender knows, and fences its changes."""
    is_recorded: bool = False
    """The machine's members belong to `epoch`."""
    job_id: str | None = None
    cordon: Cordon | None = None
    runs_standby: bool = False
    retention: tuple[tuple[int, ...], int] | None = None
    """These checkpoint steps and this log floor also apply to the directories that it has left."""
    hosts: tuple[str, ...] = ()
    """A machine with a standby gets the pool's hosts, to which it sends invitations."""
    aborts_step: bool = False
    """The machine has missed its position's deadline, so a step boundary may never come."""
    voting_groups: tuple[int, ...] = ()
    """In a stall, the machine votes with the directories of these groups, which it has left."""


class CordonMachine(Message, frozen=True):
    """An operator's command, which is answered once the machine has synced and obeyed it."""

    name: str
    """This is a machine's address, host name or id."""
    is_cordoned: bool
    reason: str = ""
    force: bool = False


class MachineStatus(Record, frozen=True):
    machine_id: str
    host: str
    hostname: str
    failure_domain: str
    state: MachineState
    position: int | None
    members: str
    """This names the groups or ranks of `position`."""
    cordon_kind: CordonKind | None = None
    detail: str = ""
    """This is the reason for a cordon, or why one is not carried out."""
    runs_standby: bool = False

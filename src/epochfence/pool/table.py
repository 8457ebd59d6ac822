"""The machines of a pool, and the outputs of its state machine."""

from collections.abc import Iterator
from dataclasses import dataclass

from epochfence.pool.machines import Machine
from epochfence.protocol.incidents import IncidentKind
from epochfence.protocol.pool import AssignMachine, EpochKey, PoolShape
from epochfence.protocol.service_messages import CommandResult, Refusal


@dataclass(frozen=True, slots=True)
class Reply:
    """The connection is closed after any message but AssignMachine."""

    connection: int
    message: AssignMachine | CommandResult | Refusal


@dataclass(frozen=True, slots=True)
class MachineEvent:
    """This is an entry for the log, and if it has a `kind` also for the incident history."""

    text: str
    host: str
    group: int | None
    rank: int | None
    kind: IncidentKind | None


class MachineTable:
    def __init__(self) -> None:
        self.machines: dict[str, Machine] = {}
        self.outputs: list[Reply | MachineEvent] = []

    def iter_present(self) -> Iterator[Machine]:
        return (machine for machine in self.machines.values() if not machine.is_absent)

    def get_shape(self) -> PoolShape | None:
        return next((machine.report.shape for machine in self.iter_present()), None)

    def find_holders(self) -> dict[int, Machine]:
        return {m.position: m for m in self.iter_present() if m.position is not None}

    def find_newest_epochs(self) -> dict[int, EpochKey]:
        newest: dict[int, EpochKey] = {}
        for machine in self.machines.values():
            for position, epoch in machine.report.record.recorded_epochs.items():
                newest[position] = max(epoch, newest.get(position, epoch))
        return newest

    def has_spare(self) -> bool:
        return any(machine.is_spare for machine in self.machines.values())

    def count_spares(self) -> int:
        return sum(machine.is_spare for machine in self.machines.values())

    def add_event(self, machine: Machine, text: str, kind: IncidentKind | None = None) -> None:
        shape, position = machine.report.shape, machine.position
        group = None if position is None else shape.get_groups(position).start
        rank = None if position is None else shape.get_ranks(position).start
        event = MachineEvent(f"{machine.name} {text}", machine.report.host, group, rank, kind)
        self.outputs.append(event)

    def set_position(self, machine: Machine, position: int | None) -> None:
        machine.position, machine.is_provisional = position, True

"""The fault log: which faults were injected, and when each process started and exited."""

import math
import re
from collections import defaultdict
from dataclasses import dataclass

from epochfence.testing.checker import messages

SERVICE = -1
"""Stands for the service in a set of groups."""
GROUP_TARGET = re.compile(r"(?:groups?-)?(\d+)")


def get_group(process: messages.Start) -> int:
    return SERVICE if process.group is None or process.role == "service" else process.group


@dataclass
class FaultPeriod:
    fault: messages.Fault
    started_at: float
    ended_at: float = math.inf

    @property
    def groups(self) -> set[int]:
        names = [str(target) for target in self.fault.targets]
        groups = {int(match[1]) for name in names if (match := GROUP_TARGET.match(name))}
        return groups | {SERVICE for name in names if name.startswith("service")}


class FaultLog:
    def __init__(self, events: list[tuple[float, object]]) -> None:
        self.is_present = bool(events)
        self.periods: list[FaultPeriod] = []
        self.healthy_times: list[float] = []
        self.starts: list[tuple[float, messages.Start]] = []
        self.exits: list[tuple[float, messages.Exit]] = []
        self.power_loss_times: dict[int, list[float]] = defaultdict(list)
        """By group."""
        self._active: list[FaultPeriod] = []
        for time, message in sorted(events, key=lambda event: event[0]):
            for period in self._read_event(time, message):
                period.ended_at = time
                self._active.remove(period)

    def _read_event(self, time: float, message: object) -> list[FaultPeriod]:
        """Return the faults that end with `message`."""
        active = self._active
        match message:
            case messages.FaultEnd(is_final=False):
                key = (message.name, message.id, message.targets)
                return [p for p in active if (p.fault.name, p.fault.id, p.fault.targets) == key]
            case messages.Fault() if not isinstance(message, messages.FaultEnd):
                self.periods.append(FaultPeriod(message, time))
                active.append(self.periods[-1])
            case messages.Healthy():
                self.healthy_times.append(time)
                return [period for period in active if period.fault.is_final]
            case messages.Exit():
                self.exits.append((time, message))
                group = get_group(message)
                losses = (p for p in active if p.fault.name == messages.POWER_LOSS_FAULT)
                if message.is_injected and any(group in period.groups for period in losses):
                    self.power_loss_times[group].append(time)
            case messages.Start():
                self.starts.append((time, message))
                kills = (p for p in active if p.fault.name in messages.KILLING_FAULTS)
                return [p for p in kills if not p.fault.is_final and get_group(message) in p.groups]
        return []

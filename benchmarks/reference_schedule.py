"""The seeded crash schedule of reference_deployment.py, and the records of one machine."""

import random
from collections.abc import Sequence
from itertools import accumulate, pairwise
from typing import NamedTuple

import msgspec

PLAN_FILE_NAME = "plan.json"
MEMORY_FILE_NAME = "memory.jsonl"
SERVICE_USAGE_FILE_NAME = "usage.jsonl"
MACHINE_USAGE_FILE_NAME = "machine.jsonl"
FLAKY_GROUP_COUNT = 4
FLAKY_CRASH_SHARE = 0.5
CRASH_JITTER_SECONDS = 5.0
"""Spreads the crashes over the phases of a step."""
POWER_OFF_SECONDS = 5.0


class Phase(NamedTuple):
    seconds: float
    crash_interval: float = 0.0
    """0 means no crashes."""
    groups_per_crash: int = 1
    is_machine_lost: bool = True
    """Whether a crash also erases the data directories and the saved copies."""
    absent_machine_count: int | None = None
    """If set, the phase starts with a power loss, and the last machines return only at its end."""


class Crash(NamedTuple):
    time: float
    groups: tuple[int, ...]
    is_machine_lost: bool


class Plan(msgspec.Struct, frozen=True):
    """Times are Unix times."""

    start_time: float
    phases: list[Phase]
    crashes: list[Crash]
    service_restart_times: list[float]
    machine_count: int
    link_bytes_per_second: float | None
    """The limit on all traffic of one machine, if the network imposes one."""
    heal_rate_limit: float | None

    def list_phase_intervals(self) -> list[tuple[Phase, tuple[float, float]]]:
        bounds = accumulate((phase.seconds for phase in self.phases), initial=self.start_time)
        return list(zip(self.phases, pairwise(bounds), strict=True))

    def list_power_losses(self) -> list[tuple[Phase, tuple[float, float]]]:
        intervals = self.list_phase_intervals()
        return [each for each in intervals if each[0].absent_machine_count is not None]


class MemorySample(msgspec.Struct, frozen=True):
    """One entry per running member of one machine."""

    time: float
    resident_bytes: list[int]
    peak_bytes: list[int]


class ServiceSample(msgspec.Struct, frozen=True):
    """The traffic counters are those of the network interface of the service's machine."""

    time: float
    peak_bytes: int
    received_bytes: int
    sent_bytes: int


class MachineSample(msgspec.Struct, frozen=True):
    """The cumulative counters of one member machine."""

    time: float
    cpu_seconds: dict[str, float]
    """By the kernel's states, such as `user`, `iowait` and `steal`."""
    member_cpu_seconds: float
    """Of the running members, without their watchdogs."""
    sent_bytes: int
    written_bytes: int
    disk_busy_seconds: float


def parse_phase(text: str) -> Phase:
    if ":power:" in text:
        seconds, count = text.split(":power:")
        if not (float(seconds) > POWER_OFF_SECONDS and int(count) >= 0):
            raise ValueError(text)
        return Phase(float(seconds), absent_machine_count=int(count))
    numbers = text.removesuffix(":process")
    seconds, interval, count = [*numbers.split(":", 2), "", ""][:3]
    phase = Phase(float(seconds), float(interval or 0), int(count or 1), numbers == text)
    if not (phase.seconds > 0 and phase.crash_interval >= 0 and phase.groups_per_crash > 0):
        raise ValueError(text)
    return phase


def create_crashes(
    phases: Sequence[Phase], group_count: int, seed: int, start_time: float
) -> list[Crash]:
    """A few flaky groups get half of the single crashes, also while they heal."""
    generator = random.Random(seed)
    flaky_groups = generator.sample(range(group_count), min(FLAKY_GROUP_COUNT, group_count))
    crashes = []
    for phase in phases:
        for index in range(int(phase.crash_interval and phase.seconds // phase.crash_interval)):
            is_flaky = phase.groups_per_crash == 1 and generator.random() < FLAKY_CRASH_SHARE
            candidates = flaky_groups if is_flaky else range(group_count)
            groups = tuple(generator.sample(candidates, phase.groups_per_crash))
            jitter = generator.uniform(0, min(CRASH_JITTER_SECONDS, phase.crash_interval))
            crash_time = start_time + index * phase.crash_interval + jitter
            crashes.append(Crash(crash_time, groups, phase.is_machine_lost))
        start_time += phase.seconds
    return crashes

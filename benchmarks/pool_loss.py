"""Estimates the throughput that lost machines cost, with the pool's own state machine.

Machines fail at random and return after a reboot or a repair. The job is a model: a group trains
from `--heal-seconds` after it has all its machines, and each loss or admission stalls all groups.
"""

import argparse
import heapq
import json
import random
from collections import Counter

from msgspec.structs import replace

from epochfence.pool.agent import apply_assignment
from epochfence.pool.machine import PoolMachine
from epochfence.pool.table import Reply
from epochfence.pool.view import GroupView, JobView
from epochfence.protocol.pool import AssignMachine, MachineRecord, MachineReport, PoolShape

TICK_SECONDS = 0.6
TICK_COUNT = 8
"""The pool is reviewed this often after each event, which exceeds its absence timeout."""
REBOOT_SECONDS = 300.0
REPAIR_SHARE, REPAIR_SECONDS = 0.3, (3600.0, 14400.0)


class PoolModel:
    def __init__(self, options: argparse.Namespace) -> None:
        self._options, self._random = options, random.Random(options.seed)
        self._pool, self._now, self._epoch = PoolMachine(), 0.0, 1
        self._reports: dict[int, MachineReport] = {}
        """These are by connection, and only of machines that are up."""
        self._connection_count, self._phases = 0, random.Random(f"phases {options.seed}")
        self._returns: list[tuple[float, str, MachineRecord]] = []
        self._admitted_at = dict.fromkeys(range(options.groups), 0.0)
        """By complete group, this is the end of its heal."""
        self.lost_seconds = Counter[str]()
        for index in range(options.groups * options.machines_per_group + options.spares):
            is_spare = index >= options.groups * options.machines_per_group
            position, epochs = (None, {}) if is_spare else (index, {index: (0, 1)})
            self._connect_machine(MachineRecord(str(index), "job", position, epochs), "round")

    def _connect_machine(self, record: MachineRecord, launcher_id: str | None = None) -> None:
        shape = PoolShape(self._options.machines_per_group, 1)
        report = MachineReport(
            record, shape, 1, record.machine_id, launcher_id=launcher_id, has_trained=True
        )
        self._connection_count += 1
        self._reports[self._connection_count] = report
        self._pool.handle_first_report(self._connection_count, report, None, self._now)

    def _fail_machine(self) -> None:
        connection = self._random.choice(list(self._reports))
        record = self._reports.pop(connection).record
        self._pool.handle_disconnect(connection, self._now)
        is_repaired = self._random.random() < REPAIR_SHARE
        seconds = self._random.uniform(*REPAIR_SECONDS) if is_repaired else REBOOT_SECONDS
        heapq.heappush(self._returns, (self._now + seconds, record.machine_id, record))

    def _find_group(self, report: MachineReport) -> int | None:
        position = report.record.position
        return None if position is None else position // self._options.machines_per_group

    def _draw_stall_seconds(self) -> float:
        """The survivors compute on while a failure is detected, and keep their gradients."""
        options = self._options
        step_seconds = options.compute_seconds + options.reduce_seconds
        remaining_seconds = options.compute_seconds - self._phases.uniform(0, step_seconds)
        return float(max(0.0, options.failure_seconds - max(0.0, remaining_seconds)))

    def _update_groups(self) -> None:
        options, counts = self._options, Counter(map(self._find_group, self._reports.values()))
        for group in range(options.groups):
            if counts[group] == options.machines_per_group and group not in self._admitted_at:
                self._admitted_at[group] = self._now + options.heal_seconds
                self.lost_seconds["admissions"] += options.admission_seconds
            elif counts[group] < options.machines_per_group and group in self._admitted_at:
                was_member = self._admitted_at.pop(group) <= self._now
                self.lost_seconds["failures"] += was_member * self._draw_stall_seconds()
                self._epoch += 1

    def _review_pool(self) -> None:
        self._update_groups()
        groups = {g: GroupView("round", at <= self._now) for g, at in self._admitted_at.items()}
        count = self._options.groups
        view = JobView(
            count, count // 2 + 1, "job", (0, self._epoch), is_recovered=True, groups=groups,
            member_count=sum(group.is_member for group in groups.values()),
        )  # fmt: skip
        self._pool.review_pool(view, self._now)
        for output in self._pool.take_outputs():
            if isinstance(output, Reply) and isinstance(output.message, AssignMachine):
                report = self._reports[output.connection]
                launcher_id = "round" if self._find_group(report) in groups else None
                record = apply_assignment(report.record, output.message)
                report = replace(report, record=record, launcher_id=launcher_id)
                self._reports[output.connection] = report
                self._pool.handle_report(output.connection, report, self._now)

    def _advance_time(self, until: float) -> None:
        count, seconds = self._options.groups, until - self._now
        healing = (min(at, until) - self._now for at in self._admitted_at.values())
        self.lost_seconds["heals"] += sum(max(0.0, each) for each in healing) / count
        size = self._options.machines_per_group
        working_count = min(len(self._reports), count * size)
        for cause, machine_count in (
            ("broken_machines", count * size - working_count),
            ("too_few_for_a_group", working_count % size),
            ("left_idle_by_the_pool", (working_count // size - len(self._admitted_at)) * size),
        ):
            self.lost_seconds[cause] += seconds * machine_count / (count * size)
        self._now = until

    def run_until(self, end: float) -> None:
        fails_at = self._now + self._random.expovariate(1 / self._options.failure_interval)
        while self._now < end:
            for _ in range(TICK_COUNT):
                self._review_pool()
                self._advance_time(self._now + TICK_SECONDS)
            returns_at = self._returns[0][0] if self._returns else end
            self._advance_time(max(self._now, min(fails_at, returns_at, end)))
            if self._now >= fails_at:
                self._fail_machine()
                fails_at += self._random.expovariate(1 / self._options.failure_interval)
            while self._returns and self._returns[0][0] <= self._now:
                self._connect_machine(heapq.heappop(self._returns)[2])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--groups", type=int, default=256)
    parser.add_argument("--machines-per-group", type=int, default=8)
    parser.add_argument("--spares", type=int, default=0)
    parser.add_argument("--hours", type=float, default=24, help="These follow the longest repair.")
    parser.add_argument("--failure-interval", type=float, default=180)
    parser.add_argument("--failure-seconds", type=float, default=1.1, help="The stall of a loss.")
    parser.add_argument("--compute-seconds", type=float, default=0, help="These can hide a stall.")
    parser.add_argument("--reduce-seconds", type=float, default=1)
    parser.add_argument("--admission-seconds", type=float, default=0.09)
    parser.add_argument("--heal-seconds", type=float, default=90, help="The start and the copy.")
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    model, seconds = PoolModel(options), options.hours * 3600
    model.run_until(REPAIR_SECONDS[1])
    model.lost_seconds.clear()
    model.run_until(REPAIR_SECONDS[1] + seconds)
    losses = {**model.lost_seconds, "total": model.lost_seconds.total()}
    print(json.dumps({cause: round(100 * lost / seconds, 2) for cause, lost in losses.items()}))


if __name__ == "__main__":
    main()

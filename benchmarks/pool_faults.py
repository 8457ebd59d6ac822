"""Runs a pool under faults without an operator, and checks its history and its goodput.

Each round has a crash, two lost disks, a slow link, a lost rack, a takeover during a regrouping and
a power cut with a random order of return. Machines and `serve` are only restarted. The exit code is
1 for a violated promise, missing evidence, a fault without a recovery, or goodputs that differ by
over one point.
"""

import argparse
import json
import random
import shutil
import sys
import time
from collections.abc import Callable
from itertools import pairwise
from pathlib import Path
from statistics import fmean, median

import limited_links
from pool_testbed import RACK_SIZE, PoolTestbed

from epochfence.protocol.status import Status
from epochfence.testing.checker import check_history
from epochfence.testing.workload import WorkloadSettings

RECOVERY_TIMEOUT_SECONDS = 120.0
MAX_GOODPUT_DIFFERENCE = 0.01


class FaultRun:
    def __init__(self, testbed: PoolTestbed, options: argparse.Namespace) -> None:
        self._bed, self._options, self._random = testbed, options, random.Random(options.seed)
        self.events: list[dict[str, object]] = []
        self.calm_periods: list[tuple[float, float]] = []
        """All groups trained in these periods, without a fault or a heal."""
        self.status: Status | None = None

    def _list_machines(self, predicate: Callable[[int], bool] = lambda position: True) -> list[int]:
        """Return the training machines whose positions satisfy `predicate`, in a random order."""
        assert self.status is not None
        indexes = {limited_links.get_host_address(index): index for index in self._bed.launchers}
        found = sorted(
            indexes[each.host]
            for each in self.status.machines
            if each.state == "training" and each.host in indexes and predicate(each.position or 0)
        )
        return self._random.sample(found, len(found))

    def _wait_for(self, name: str, is_expected: Callable[[Status], bool]) -> None:
        """Every fault leaves enough machines, so the checker expects progress from now on."""
        self._bed.fault_log.record_event("healthy")
        started_at = time.monotonic()
        status = self._bed.wait_for_status(is_expected, RECOVERY_TIMEOUT_SECONDS)
        seconds = round(time.monotonic() - started_at, 1) if status else None
        self.status = status or self._bed.fetch_status() or self.status
        self.events.append({"event": name, "seconds": seconds})
        print(json.dumps(self.events[-1]), file=sys.stderr, flush=True)

    def _wait_for_groups(self, name: str) -> None:
        """Wait for a new step of as many groups as the usable machines can form."""
        bed, since = self._bed, time.monotonic() + self._options.compute_seconds + 2

        def is_training(status: Status) -> bool:
            hosts = set(map(limited_links.get_host_address, bed.launchers))
            machines = [each for each in status.machines if each.host in hosts]
            usable_count = len(hosts) - sum(each.state == "cordoned" for each in machines)
            count = min(bed.group_count, usable_count // bed.workload.group_size)
            age = status.saved_step_age_seconds
            is_recent = age is not None and time.monotonic() - age > since
            training_count = sum(each.state == "training" for each in machines)
            return is_recent and training_count >= count * bed.workload.group_size

        self._wait_for(name, is_training)

    def _start_absent_machines(self, name: str) -> None:
        absent = sorted(set(range(self._bed.machine_count)) - self._bed.launchers.keys())
        for index in self._random.sample(absent, len(absent)):
            self._bed.start_machine(index)
        self._wait_for_groups(name)
        self._bed.fault_log.record_repair()
        started_at = time.time()
        time.sleep(self._options.calm_seconds)
        self.calm_periods.append((started_at, time.time()))

    def start_job(self, name: str) -> None:
        self._bed.start_service()
        self._start_absent_machines(name)

    def crash_member(self) -> None:
        self._bed.crash_member(self._list_machines()[0])
        self._wait_for_groups("crash")
        self._bed.fault_log.record_repair()

    def lose_disks(self) -> None:
        self._bed.power_off(indexes := self._list_machines()[:2])
        for index in indexes:
            self._bed.erase_disk(index)
        self._wait_for_groups("two machines stay away")
        self._start_absent_machines("they return with empty disks")

    def slow_link(self) -> None:
        """The cordoned machine is then exchanged for a new one, with an empty disk."""
        host = limited_links.get_host_address(index := self._list_machines()[0])
        fault = {"name": "limit_rate", "targets": self._bed.list_groups(index)}
        self._bed.fault_log.record_event("fault", **fault)
        self._bed.limit_link(index, self._options.megabits / 4)
        self._wait_for(
            "slow link is cordoned",
            lambda s: any((m.host, m.state) == (host, "cordoned") for m in s.machines),
        )
        self._bed.power_off([index])
        self._bed.erase_disk(index)
        self._bed.limit_link(index, self._options.megabits)
        self._bed.fault_log.record_event("fault_end", **fault)
        self._wait_for_groups("slow link is replaced")
        self._start_absent_machines("its machine returns")

    def lose_rack(self) -> None:
        rack = self._list_machines()[0] // RACK_SIZE
        self._bed.power_off(index for index in self._bed.launchers if index // RACK_SIZE == rack)
        self._wait_for_groups("lost rack")
        self._start_absent_machines("the rack returns")

    def take_over_regrouping(self) -> None:
        """More machines fail than spares exist, and the service fails as it finds them absent."""
        bed, size = self._bed, self._bed.workload.group_size
        count = min(self._options.spares + 2, (bed.group_count - 1) // 2)
        bed.power_off(self._list_machines(lambda position: position % size == size - 1)[:count])
        time.sleep(self._random.uniform(3.3, 4.3))
        bed.power_off([], includes_service=True)
        self._wait_for_groups("takeover during a regrouping")
        self._start_absent_machines("the machines return")

    def cut_power(self) -> None:
        self._bed.power_off(self._bed.launchers, includes_service=True)
        self.start_job("power cut")


def compute_goodputs(run: FaultRun, testbed: PoolTestbed, last_step: int) -> dict[str, float]:
    """Compare the saved batches with those of undisturbed steps of all groups in the same time."""
    steps = testbed.read_saved_steps()[1 : last_step + 1]
    calm = [
        end - start
        for (start, _), (end, _) in pairwise(steps)
        if any(first <= start and end <= last for first, last in run.calm_periods)
    ]
    rate = sum(count for _, count in steps[1:]) / testbed.group_count / (steps[-1][0] - steps[0][0])
    return {"by_mean_step": rate * fmean(calm), "by_median_step": rate * median(calm)}


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "directory", type=Path, help="A new directory for the logs and the history."
    )
    parser.add_argument("--groups", type=int, default=16)
    parser.add_argument("--machines-per-group", type=int, default=4)
    parser.add_argument("--spares", type=int, default=6)
    parser.add_argument("--minutes", type=float, default=20, help="The last round is completed.")
    parser.add_argument("--compute-seconds", type=float, default=1.5)
    parser.add_argument("--calm-seconds", type=float, default=12, help="The pause after a repair.")
    parser.add_argument("--megabits", type=float, default=20, help="The rate of each link.")
    parser.add_argument("--seed", type=int, default=0)
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    limited_links.restart_in_private_network()
    options.directory.mkdir(parents=True)
    size = options.machines_per_group
    workload = WorkloadSettings(
        state_bytes=size << 20, gradient_bytes=size << 19, group_size=size,
        compute_seconds=options.compute_seconds,
    )  # fmt: skip
    machine_count = options.groups * size + options.spares
    testbed = PoolTestbed(options.directory.absolute(), options.groups, machine_count, workload)
    run, deadline = FaultRun(testbed, options), time.monotonic() + 60 * options.minutes
    try:
        for index in range(machine_count):
            testbed.limit_link(index, options.megabits)
        run.start_job("start")
        while True:
            run.crash_member()
            run.lose_disks()
            run.slow_link()
            run.lose_rack()
            run.take_over_regrouping()
            run.cut_power()
            if time.monotonic() > deadline:
                break
        status = testbed.fetch_status()
    finally:
        testbed.power_off(testbed.launchers, includes_service=True)
        testbed.fault_log.close()
        shutil.rmtree(options.directory / "data", ignore_errors=True)
    report = check_history(testbed.history, max_process_count=8)
    result: dict[str, object] = {
        "events": run.events,
        "verdict": report.verdict,
        "violations": list(map(str, report.violations)),
        "missing_evidence": list(map(str, report.missing_evidence)),
    }
    is_goodput_equal = False
    if status and status.saved_step and (goodput := status.incidents.goodput) is not None:
        recorded = compute_goodputs(run, testbed, status.saved_step)
        is_goodput_equal = abs(goodput - recorded["by_mean_step"]) <= MAX_GOODPUT_DIFFERENCE
        result["goodput"] = {"status": goodput, **recorded}
    (options.directory / "result.json").write_text(json.dumps(result, indent=1))
    print(json.dumps(result | {"missing_evidence": len(report.missing_evidence)}))
    has_recovered = all(event["seconds"] is not None for event in run.events)
    sys.exit(
        not (is_goodput_equal and has_recovered)
        or bool(report.violations or report.missing_evidence)
    )


if __name__ == "__main__":
    main()

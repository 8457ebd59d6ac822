"""A running job of the peer workload, observed through the history of its service."""

import json
import shutil
import statistics
import sys
import tempfile
import time
from collections.abc import Callable, Iterator, Mapping
from contextlib import ExitStack, closing, contextmanager
from dataclasses import asdict, dataclass
from itertools import pairwise
from pathlib import Path

import msgspec
import peer_member
from peer_member import MIB, SEED_VARIABLE, Workload

from epochfence.launcher.saved_copies import SavedCopyFile
from epochfence.protocol.records import (
    CommitRecord,
    EpochRecord,
    LogRecord,
    Schedule,
    ScheduleRevision,
    TransferRecord,
)
from epochfence.protocol.schedule import count_contributors
from epochfence.testing.checker import check_history, format_report
from epochfence.testing.cluster import Cluster, Node

POLL_SECONDS = 0.005
TIMEOUT_SECONDS = 300.0
WARM_UP_STEP_COUNT = 5
STABLE_STEP_COUNT = 5


@dataclass(frozen=True)
class JobSettings:
    workload: Workload
    group_count: int
    min_replicas: int
    service_options: Mapping[str, str]
    parent_directory: Path | None
    keeps_saved_copies: bool = False
    """Hold each member's saved copy, as a launcher does."""


@dataclass(frozen=True)
class Commit:
    time: float
    groups: frozenset[int]
    contributor_count: int


def sleep_until(wall_time: float) -> None:
    time.sleep(max(0.0, wall_time - time.time()))


class Job:
    """All times are wall-clock times, as in the history."""

    def __init__(self, cluster: Cluster, settings: JobSettings) -> None:
        self.cluster, self.settings = cluster, settings
        self.all_groups = frozenset(range(settings.group_count))
        self.commits: list[Commit] = []
        self._schedule = Schedule()
        self.epochs: list[tuple[float, EpochRecord]] = []
        self.transfers: list[tuple[float, TransferRecord]] = []
        self.step_seconds = 0.0
        """The median fault-free step, once `measure_steps` has run."""
        self._history_offset = 0

    def _read_history(self) -> None:
        for path in self.cluster.history_directory.glob("service-*.jsonl"):
            with path.open("rb") as history_file:
                history_file.seek(self._history_offset)
                *lines, _ = history_file.read().split(b"\n")
            self._history_offset += sum(len(line) + 1 for line in lines)
            for event in map(json.loads, lines):
                if event.get("kind") == "log":
                    record = msgspec.convert(event["body"], LogRecord, str_keys=True)
                    self._add_record(event["time"], record)

    def _add_record(self, wall_time: float, record: LogRecord) -> None:
        if isinstance(record, EpochRecord | ScheduleRevision):
            self._schedule = record.schedule
        if isinstance(record, EpochRecord):
            self.epochs.append((wall_time, record))
        elif isinstance(record, TransferRecord):
            self.transfers.append((wall_time, record))
        elif isinstance(record, CommitRecord):
            epoch = self.epochs[-1][1]
            contributor_count = count_contributors(self._schedule, record.value.step)
            self.commits.append(Commit(wall_time, frozenset(epoch.groups), contributor_count))

    def get_member(self, group: int) -> Node:
        return self.cluster.get_members(group)[0]

    def wait_until(self, predicate: Callable[[], object], description: str) -> None:
        deadline = time.monotonic() + TIMEOUT_SECONDS
        self._read_history()
        while not predicate():
            for node, exit_code in self.cluster.unexpected_exits:
                raise RuntimeError(f"{node.name} exited with {exit_code}:\n{node.read_log()}")
            if time.monotonic() > deadline:
                raise TimeoutError(f"waited {TIMEOUT_SECONDS:g} s for {description}")
            time.sleep(POLL_SECONDS)
            self._read_history()

    def wait_for_steps(self, groups: frozenset[int], step_count: int = STABLE_STEP_COUNT) -> float:
        """Wait until exactly `groups` save `step_count` more steps. Return the last one's time."""
        self._read_history()
        first_index = len(self.commits)
        self.wait_until(
            lambda: (
                [commit.groups for commit in self.commits[first_index:]][-step_count:]
                == [groups] * step_count
            ),
            f"{step_count} steps of groups {sorted(groups)}",
        )
        return self.commits[-1].time

    def wait_for_phase(self, groups: frozenset[int], phase: float) -> float:
        """Sleep until fraction `phase` of a step has passed since a commit. Return the time."""
        sleep_until(self.wait_for_steps(groups, 1) + phase * self.step_seconds)
        return time.time()

    def get_gaps(self, start_time: float, end_time: float) -> list[float]:
        """Return the intervals between saved steps that end in (`start_time`, `end_time`]."""
        return [
            later.time - earlier.time
            for earlier, later in pairwise(self.commits)
            if start_time < later.time <= end_time
        ]

    def get_stall(self, start_time: float, end_time: float) -> float:
        return max(self.get_gaps(start_time, end_time)) - self.step_seconds

    def measure_steps(self, step_count: int) -> list[float]:
        start_time = self.wait_for_steps(self.all_groups, WARM_UP_STEP_COUNT)
        gaps = self.get_gaps(start_time, self.wait_for_steps(self.all_groups, step_count))
        self.step_seconds = statistics.median(gaps)
        return gaps

    def get_transfer_time(self, group: int, state: str, start_time: float) -> float:
        """Return when a transfer to `group` first had `state` after `start_time`."""
        return next(
            wall_time
            for wall_time, transfer in self.transfers
            if wall_time > start_time and (transfer.group, transfer.state) == (group, state)
        )

    def start_empty_disk_member(self, group: int, copy_seconds: float | None) -> float:
        # All members share one file system, whose journal a deletion would keep busy.
        self.get_member(group).data_directory.rename(tempfile.mkdtemp(dir=self.cluster.directory))
        return self.restart_member(group, copy_seconds)

    def restart_member(self, group: int, copy_seconds: float | None) -> float:
        """Start a stopped member, whose copy would take `copy_seconds`. Return the time."""
        node = self.get_member(group)
        rate_limit = self.settings.workload.state_mib * MIB / copy_seconds if copy_seconds else ""
        node.environment["EPOCHFENCE_HEAL_RATE_LIMIT"] = str(rate_limit)
        # With the job's initial state, it would replay a short job instead of copying.
        node.environment[SEED_VARIABLE] = "1"
        start_time = time.time()
        self.cluster.start(node)
        return start_time


@contextmanager
def run_job(settings: JobSettings) -> Iterator[Job]:
    """Start a job, and check its history afterwards. A failed run keeps its directory."""
    directory = Path(tempfile.mkdtemp(prefix="peer-workload-", dir=settings.parent_directory))
    try:
        with (
            Cluster(
                directory,
                group_count=settings.group_count,
                min_replicas=settings.min_replicas,
                command=[
                    sys.executable,
                    peer_member.__file__,
                    json.dumps(asdict(settings.workload)),
                ],
                service_options=settings.service_options,
            ) as cluster,
            ExitStack() as saved_copies,
        ):
            for node in cluster.get_members(*range(settings.group_count)):
                if settings.keeps_saved_copies:
                    saved_copy = saved_copies.enter_context(closing(SavedCopyFile()))
                    node.environment["EPOCHFENCE_SAVED_COPY"] = str(saved_copy.path)
            cluster.start_all()
            yield Job(cluster, settings)
        report = check_history(cluster.history_directory)
        if report.verdict != "passed":
            raise AssertionError(format_report(report))
    except Exception as error:
        error.add_note(f"the history and the logs are in {directory}")
        raise
    shutil.rmtree(directory)

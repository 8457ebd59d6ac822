"""Writes the history of a large job that never ran, to measure the checker on one machine.

    python benchmarks/history_check.py DIRECTORY && time epochfence check DIRECTORY

The events have the fields and sizes of real ones, and the checksums are those of the synthetic
workload. Every epoch has all groups.
"""

import argparse
from collections.abc import Iterable, Iterator
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import product
from pathlib import Path
from typing import Any

import msgspec

from epochfence.state.layout import Layout
from epochfence.testing.workload import Workload, WorkloadSettings, write_workload_file

Json = dict[str, Any]
Event = tuple[float, str, Json]
TERM = (1, 1)
FIRST_REQUEST_ID = 1 << 60
SECONDS = 0.0018260500000906177


def compute_checksums(
    options: argparse.Namespace, settings: WorkloadSettings, rank: int
) -> list[str]:
    workload = Workload(settings, 0, rank)
    layout = Layout(workload.state)
    checksums = [layout.compute_manifest().checksum]
    for step in range(1, options.steps):
        batches = range((step - 1) * options.groups, step * options.groups)
        workload.apply_update(workload.state, workload.compute_mean_gradients(batches), step)
        checksums.append(layout.compute_manifest().checksum)
    return checksums


def create_event(time: float, kind: str, tag: str, **fields: object) -> Event:
    return time, kind, {"type": tag, **fields}


class GeneratedJob:
    def __init__(self, options: argparse.Namespace, checksums: list[tuple[str, ...]]) -> None:
        self._options, self._checksums = options, checksums
        self._groups = list(range(options.groups))

    def _get_batches(self, step: int) -> dict[int, int]:
        return {group: (step - 1) * len(self._groups) + group for group in self._groups}

    def _get_commit(self, step: int) -> Json:
        checksums = self._checksums[step]
        return {
            "value": {"step": step, "checksums": checksums, "update_checksums": checksums},
            "epoch": step // self._options.steps_per_epoch + 1,
            "attempt": 0,
            "checkpoint": {"step": 0, "checksums": self._checksums[0]},
        }

    def _get_epoch(self, step: int) -> Json:
        count, first_step = len(self._groups), max(step, 1)
        job = {"job_id": "1", "group_count": count, "min_replicas": 1}
        return {
            "job": job | {"layouts": self._checksums[0]},
            "number": self._get_commit(step)["epoch"],
            "term": TERM,
            "groups": self._groups,
            "holders": self._groups[1:],
            "schedule": {
                "first_step": first_step,
                "rows": [self._get_batches(first_step + offset) for offset in range(4)],
                "contributors": self._groups,
                "returned": [],
                "next_index": (first_step + 3) * count,
            },
            "cause": "generated",
            "base_commit": self._get_commit(step - 1) if step else None,
            "carried": None if step else self._get_commit(0),
        }

    def _select_value(self, value: Json, rank: int) -> Json:
        if self._options.format < 4 or not rank:
            return value
        return value | {name: [value[name][rank]] for name in ("checksums", "update_checksums")}

    def _enter_epoch(self, step: int, rank: int) -> Iterator[Event]:
        create, epoch = partial(create_event, step), self._get_epoch(step)
        peers = {group: ("127.0.0.1", 10000 + group) for group in self._groups}
        rank_count = 1 if rank else self._options.group_size  # Only a leader records them.
        addresses = {group: [peer] * rank_count for group, peer in peers.items()}
        value, number = self._get_commit(max(step - 1, 0))["value"], epoch["number"]
        if not step:
            yield create("sent", "Hello", launcher_id="1")
            yield create("sent", "Report", membership={"term": TERM}, progress={})
            yield create("reply", "RankPosition", step=0, checksum=value["checksums"][rank])
        yield create("received", "Propose", proposal=epoch)
        yield create(
            "received", "Directive", epoch=number, attempt=0, commit=None, addresses=addresses
        )
        fields = {
            "peers": peers,
            "schedule": epoch["schedule"],
            "value": self._select_value(value, rank),
        }
        yield create("command", "EnterEpoch", epoch=number, **fields)

    def _run_step(self, step: int, group: int, rank: int) -> Iterator[Event]:
        commit, checksum = self._get_commit(step), self._checksums[step][rank]
        compute, reduce, apply = (
            partial(create_event, step, request_id=FIRST_REQUEST_ID + 3 * step + offset)
            for offset in range(3)
        )
        count, attempt = len(self._groups), {"epoch": commit["epoch"], "attempt": 0}
        batch = {"batch_index": (step - 1) * count + group if step else None}
        stripe = {"index": group - 1, "count": count - 1} if group else None
        if step:
            sizes = {"contributor_count": count, "consumed_batch_count": step * count}
            yield compute("command", "Compute", step=step, **batch, **sizes)
            yield reduce("command", "Reduce", step=step, is_contributor=True, **attempt)
            yield compute("reply", "Computed", compute_seconds=SECONDS, gradient_layout=checksum)
            yield compute("reply", "StateVerified", is_intact=True)
            yield reduce("reply", "Reduced")
        yield apply("command", "Apply" if step else "Reaffirm", step=step, stripe=stripe)
        costs = {"update_bytes": 1 << 20, "sync_seconds": SECONDS, "apply_seconds": SECONDS}
        yield apply("reply", "Applied", checksum=checksum, update_checksum=checksum, **costs)
        create = partial(create_event, step + 0.5)
        acknowledgement = {"value": commit["value"], **attempt, **batch}
        yield create("sent", "Acknowledge", acknowledgement=acknowledgement, **costs)
        yield create("received", "Directive", commit=commit, **attempt)
        value = self._select_value(commit["value"], rank)
        yield create("command", "Promote", value=value, epoch=commit["epoch"])
        if step:
            saved = {"index": step, "epoch": commit["epoch"], "checksum": checksum}
            if self._options.format == 1:
                saved["batch_indexes"] = self._get_batches(step)
            else:
                saved["batch_runs"] = [(0, (step - 1) * count, count)]
            yield step + 0.5, "saved", saved

    def _write_file(self, name: str, events: Iterable[Event]) -> None:
        header = {"time": 1e9, "format": self._options.format, "protocol": 3}
        with (self._options.directory / f"{name}.jsonl").open("wb") as file:
            file.write(msgspec.json.encode(header) + b"\n")
            for time, kind, body in events:
                line = {"time": 1e9 + SECONDS + time, "kind": kind, "body": body}
                file.write(msgspec.json.encode(line) + b"\n")

    def _list_member_events(self, group: int, rank: int) -> Iterator[Event]:
        for step in range(self._options.steps):
            if step % self._options.steps_per_epoch == 0:
                yield from self._enter_epoch(step, rank)
            yield from self._run_step(step, group, rank)
        yield create_event(self._options.steps, "command", "Finish", step=self._options.steps - 1)

    def write_member_file(self, member: tuple[int, int]) -> None:
        group, rank = member
        events = self._list_member_events(group, rank)
        self._write_file(
            f"group-{group}-rank-{rank}-1",
            (event for event in events if rank == 0 or event[1] not in ("sent", "received")),
        )

    def write_service_file(self) -> None:
        events = [create_event(0, "log", "TermRecord", term=TERM)]
        for step in range(self._options.steps):
            if step % self._options.steps_per_epoch == 0:
                events.append(create_event(step, "log", "EpochRecord", **self._get_epoch(step)))
            events.append(create_event(step + 0.5, "log", "CommitRecord", **self._get_commit(step)))
        self._write_file("service-1", events)


def write_history() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--groups", type=int, default=256)
    parser.add_argument("--group-size", type=int, default=8)
    parser.add_argument("--steps", type=int, default=669)
    parser.add_argument("--steps-per-epoch", type=int, default=15)
    parser.add_argument("--format", type=int, choices=(1, 2, 4), default=2)
    parser.add_argument("--state-kib", type=int, default=120 << 10)
    parser.add_argument("--processes", type=int, default=4)
    options = parser.parse_args()
    settings = WorkloadSettings(
        state_bytes=options.state_kib << 10, gradient_bytes=300 << 10, group_size=options.group_size
    )
    write_workload_file(options.directory, settings)
    ranks = range(options.group_size)
    with ProcessPoolExecutor(options.processes) as pool:
        checksums = pool.map(partial(compute_checksums, options, settings), ranks)
        job = GeneratedJob(options, list(zip(*checksums, strict=True)))
        list(pool.map(job.write_member_file, product(range(options.groups), ranks), chunksize=64))
    job.write_service_file()


if __name__ == "__main__":
    write_history()

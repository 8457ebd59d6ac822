"""Compares snapshot plus replay with a rolling heal, over the chunk protocol on a limited link.

The state is split into partitions. The learner copies one after the other, each at the step that
is current when its copy starts, and from then on fetches and applies that partition's part of each
update. One partition is snapshot plus replay. Prints one JSON line per run.

A rolling heal needs an `apply_update` that can update one partition alone, which `Replica` does
not require; see journal/rolling-heal.md. Shared objects stand in for the commit records.
"""

import argparse
import json
import math
import os
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from dataclasses import dataclass, field
from pathlib import Path

import limited_links
import numpy as np
from real_jobs import MIB

sys.path.insert(0, str(Path(__file__).parents[1] / "tests" / "healing"))

from healing_cluster import JOB_ID, TOKEN, Member

from epochfence.healing.download import Transfer
from epochfence.healing.fetcher import Fetcher, FetchScope
from epochfence.healing.messages import TransferTag
from epochfence.state.gradients import GradientBuffer
from epochfence.state.layout import Layout
from epochfence.state.manifest import ChunkSet, UpdateLink, split_chunks
from epochfence.state.saved_copy import Staging
from epochfence.state.update import Update

POLL_SECONDS = 0.002


def compute_checksum(weights: np.ndarray) -> str:
    return Layout({"weights": weights}).compute_manifest().checksum


def apply_update(weights: np.ndarray, update: Update) -> None:
    weights += update.gradients["gradient"]


class Source:
    """Saves a step every `step_seconds`, and serves pinned partitions and partial updates."""

    def __init__(self, directory: Path, shape: tuple[int, int, int], step_seconds: float) -> None:
        limited_links.enter_host(0)
        self.member = Member(directory, {}, host=limited_links.get_host_address(0))
        self._generator = np.random.default_rng(0)
        self._partitions = self._generator.random(shape, np.float32)
        self._buffer = GradientBuffer({"gradient": self._partitions[0, 0]})
        self._step_seconds = step_seconds
        self._published: list[ChunkSet] = []
        self._lock, self.stopped = threading.Lock(), threading.Event()
        self.commits: list[list[tuple[str, str]]] = [[]]
        """The state checksum and update checksum of each step and partition."""

    def _publish_chunks(self, chunk_set: ChunkSet) -> str:
        self._published.append(chunk_set)
        self.member.server.catalog.publish_chunks(chunk_set)
        return chunk_set.manifest.checksum

    def _update_partition(self, weights: np.ndarray) -> tuple[str, str]:
        update = self._buffer.create_update()
        self._generator.random(dtype=np.float32, out=update.segments[0])
        update.seal_chunks(UpdateLink(len(self.commits), "", "", 1))
        apply_update(weights, update)
        chunk_set = ChunkSet(update.manifest, dict(enumerate(update.chunks)))
        return compute_checksum(weights), self._publish_chunks(chunk_set)

    def run_steps(self, first_delay_seconds: float) -> None:
        deadline = time.monotonic() + first_delay_seconds
        while not self.stopped.wait(deadline - time.monotonic()):
            with self._lock:
                self.commits.append(list(map(self._update_partition, self._partitions)))
            deadline += self._step_seconds

    def pin_partition(self, index: int) -> tuple[int, str]:
        with self._lock:
            step, weights = len(self.commits) - 1, self._partitions[index].copy()
        manifest = Layout({"weights": weights}).compute_manifest()
        chunks = split_chunks(weights.data.cast("B"), manifest.chunk_bytes)
        return step, self._publish_chunks(ChunkSet(manifest, dict(enumerate(chunks))))


@dataclass
class Partition:
    weights: np.ndarray
    step: int
    fetched_step: int
    is_copied: bool = False
    spool: list[Update] = field(default_factory=list)


class Learner:
    def __init__(self, source: Source, shape: tuple[int, int, int]) -> None:
        self._source, self._weights = source, np.ones(shape, np.float32)
        self._partitions: list[Partition] = []
        self._scope = FetchScope(threading.Event())
        self.fetcher = Fetcher(TOKEN)
        self.fetcher.transfer = Transfer(TransferTag(JOB_ID, 1, ""), (source.member.address,))

    def copy_partitions(self) -> None:
        for index, weights in enumerate(self._weights):
            step, checksum = self._source.pin_partition(index)
            self._partitions.append(partition := Partition(weights, step, step))
            (manifest,) = self.fetcher.fetch_manifests(checksum, step, self._scope, is_update=False)
            targets = split_chunks(weights.data.cast("B"), manifest.chunk_bytes)
            self.fetcher.fetch_state(Staging(manifest, targets), step, self._scope)
            partition.is_copied = True

    def _advance_partition(self, index: int, partition: Partition) -> None:
        commits = self._source.commits
        if partition.fetched_step < len(commits) - 1:
            step = partition.fetched_step = partition.fetched_step + 1
            update, _ = self.fetcher.fetch_update(commits[step][index][1], step, self._scope)
            partition.spool.append(update)
        while partition.is_copied and partition.spool:
            apply_update(partition.weights, partition.spool.pop(0))
            partition.step += 1
            assert compute_checksum(partition.weights) == commits[partition.step][index][0]

    def follow_commits(self) -> None:
        """Return once every partition is copied and equals the newest step."""
        while len(self._weights) > sum(
            each.is_copied and each.step == len(self._source.commits) - 1
            for each in self._partitions
        ):
            for index, partition in enumerate(self._partitions.copy()):
                self._advance_partition(index, partition)
            time.sleep(POLL_SECONDS)


def measure_heal(options: argparse.Namespace, partition_count: int, phase: float) -> dict:
    shard_bytes = options.state_mib * MIB
    shape = (partition_count, options.ratio, shard_bytes // 4 // partition_count // options.ratio)
    with tempfile.TemporaryDirectory() as directory, ThreadPoolExecutor(1) as source_thread:
        source = source_thread.submit(Source, Path(directory), shape, options.step_seconds).result()
        learner = Learner(source, shape)
        source_thread.submit(source.run_steps, phase * options.step_seconds)
        with closing(source.member), closing(learner.fetcher), ThreadPoolExecutor(1) as copier:
            start_time = time.monotonic()
            try:
                copier.submit(learner.copy_partitions)
                learner.follow_commits()
            finally:
                source.stopped.set()
            seconds = time.monotonic() - start_time
    link_rate = limited_links.get_payload_rate(options.link_mbit)
    update_rate = shard_bytes / options.ratio / options.step_seconds
    rolling_seconds = shard_bytes / update_rate * math.log(link_rate / (link_rate - update_rate))
    return {
        "partitions": partition_count,
        "seconds": round(seconds, 2),
        "update_bytes_ratio": round(learner.fetcher.update_bytes / shard_bytes, 2),
        "ideal_snapshot_seconds": round(shard_bytes / (link_rate - update_rate), 2),
        "ideal_rolling_seconds": round(rolling_seconds, 2),
        "load_average": round(os.getloadavg()[0]),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--state-mib", type=int, default=128)
    parser.add_argument("--ratio", type=int, default=7, help="state bytes per gradient byte")
    parser.add_argument("--step-seconds", type=float, default=3.0)
    parser.add_argument("--link-mbit", type=float, default=100)
    parser.add_argument("--partitions", type=int, nargs="+", default=[1, 16])
    parser.add_argument("--runs", type=int, default=3)
    options = parser.parse_args()
    limited_links.restart_in_private_network()
    limited_links.create_hosts(2)
    limited_links.limit_links(2, options.link_mbit)
    limited_links.enter_host(1)
    for run in range(options.runs):
        for partition_count in options.partitions:
            phase = (run + 0.5) / options.runs
            print(json.dumps(measure_heal(options, partition_count, phase)), flush=True)


if __name__ == "__main__":
    main()

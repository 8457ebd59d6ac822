"""Measures the state and healing packages without a service. Prints one JSON line per run.

`mass` limits every member's link in both directions with tc, in network namespaces of its own.
"""

import argparse
import json
import multiprocessing
import statistics
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any

import limited_links
import numpy as np
from real_jobs import MIB

sys.path.insert(0, str(Path(__file__).parents[1] / "tests" / "healing"))

from healing_cluster import GRADIENT_SIZE, JOB_ID, Member, apply_gradients, create_state

from epochfence.protocol.rank_messages import Heal
from epochfence.protocol.records import Address, StepValue, Stripe
from epochfence.state.gradients import GradientBuffer
from epochfence.state.manifest import UpdateLink
from epochfence.state.shard import Shard
from epochfence.state.update import Update
from epochfence.storage import DiskStore

REPLY_TIMEOUT_SECONDS = 300


def create_update(buffer: GradientBuffer, link: UpdateLink) -> Update:
    update = buffer.create_update()
    update.segments[0].fill(link.step)
    update.seal_chunks(link)
    return update


def create_gradient_buffer(byte_count: int) -> GradientBuffer:
    return GradientBuffer({"bias": np.ones(byte_count // 4, np.float32)})


def count_rows(size_mib: int) -> int:
    return size_mib * MIB // (4 * GRADIENT_SIZE)


class Worker:
    """A member in its own process. The parent calls its methods through a pipe."""

    def __init__(self, directory: Path, seed: int, options: argparse.Namespace, host: str) -> None:
        self.member = Member(directory, create_state(seed, count_rows(options.size_mib)), host=host)
        self.buffer = create_gradient_buffer(options.update_kib << 10)
        self.member.shard.save_step(self.member.shard.compute_manifest(), 0)
        self.update_checksum = ""
        self.replied = threading.Condition()
        self.member.on_reply = self.notify_reply

    def notify_reply(self) -> None:
        with self.replied:
            self.replied.notify_all()

    def get_address(self) -> Address:
        return self.member.address

    def write_checkpoint(self, stripe: Stripe) -> StepValue:
        shard = self.member.shard
        self.member.store.write_checkpoint(shard.pin_stripe(shard.position[1], stripe), 0)
        return StepValue(0, (shard.position[1],), ("",))

    def run_step(self, stripe: Stripe) -> StepValue:
        shard = self.member.shard
        step = shard.position[0] + 1
        link = UpdateLink(step, shard.position[1], self.update_checksum, 1)
        update = create_update(self.buffer, link)
        self.update_checksum = update.manifest.checksum
        self.member.server.add_update(update)
        self.member.store.write_update(update, stripe)
        apply_gradients(self.member.state, update.gradients, step)
        shard.save_step(shard.compute_manifest(), step)
        return StepValue(step, (shard.position[1],), (self.update_checksum,))

    def reach_target(self, command: Heal | StepValue) -> float:
        start_time, healer = time.perf_counter(), self.member.healer
        target = command.target if isinstance(command, Heal) else command
        healer.start_heal(command) if isinstance(command, Heal) else healer.follow_target(command)
        with self.replied:
            self.replied.wait_for(lambda: self.member.has_reported(target), REPLY_TIMEOUT_SECONDS)
        seconds = time.perf_counter() - start_time
        assert self.member.shard.compute_manifest().checksum == target.checksums[0]
        return seconds

    def start_python_loop(self) -> None:
        def compute_sums() -> None:
            deadline = time.monotonic() + REPLY_TIMEOUT_SECONDS
            while time.monotonic() < deadline:
                sum(range(100))

        threading.Thread(target=compute_sums, daemon=True).start()

    def get_cpu_seconds(self) -> float:
        return time.process_time()

    def get_sent_bytes(self) -> int:
        return self.member.server.sent_bytes


def serve_calls(pipe: Connection, host_index: int | None, *arguments: Any) -> None:
    if host_index is not None:
        limited_links.enter_host(host_index)
    worker = Worker(*arguments)
    while (call := pipe.recv()) is not None:
        pipe.send(getattr(worker, call[0])(*call[1:]))
    worker.member.close()


def call_workers(pipes: list[Connection], name: str, *per_worker: list[Any]) -> list[Any]:
    for pipe, *arguments in zip(pipes, *per_worker, strict=True):
        pipe.send((name, *arguments))
    return [pipe.recv() for pipe in pipes]


@contextmanager
def start_workers(options: argparse.Namespace, hosts: list[str]) -> Iterator[list[Connection]]:
    context, pipes, processes = multiprocessing.get_context("spawn"), [], []
    with tempfile.TemporaryDirectory() as directory:
        try:
            for index, host in enumerate(hosts):
                pipe, child_pipe = context.Pipe()
                host_index = None if host == "127.0.0.1" else index
                seed = 0 if index < options.sources else index
                arguments = (
                    child_pipe,
                    host_index,
                    Path(directory, str(index)),
                    seed,
                    options,
                    host,
                )
                processes.append(context.Process(target=serve_calls, args=arguments))
                processes[-1].start()
                child_pipe.close()
                pipes.append(pipe)
            yield pipes
            for pipe, process in zip(pipes, processes, strict=True):
                pipe.send(None)
                process.join(10)
        finally:
            for process in processes:
                process.kill()


def measure_heal(options: argparse.Namespace, hosts: list[str]) -> dict[str, Any]:
    with start_workers(options, hosts) as pipes:
        sources, learners = pipes[: options.sources], pipes[options.sources :]
        addresses = dict(enumerate(call_workers(pipes, "get_address")))
        stripes = [Stripe(index, len(sources)) for index in range(len(sources))]
        target = call_workers(sources, "write_checkpoint", stripes)[0]
        # After one step the snapshot is only on the sources' disks, as in a running job.
        call_workers(sources, "run_step", stripes)
        commands = [
            Heal(f"t{index}", JOB_ID, 1, peers, target.snapshot, target, None, {})
            for index in range(len(sources), len(pipes))
            for peers in [{group: each for group, each in addresses.items() if group != index}]
        ]
        if options.busy_host:
            call_workers(sources, "start_python_loop")
        cpu_seconds = sum(call_workers(pipes, "get_cpu_seconds"))
        seconds = max(call_workers(learners, "reach_target", commands))
        result = {
            "seconds": round(seconds, 3),
            "cpu_seconds": round(sum(call_workers(pipes, "get_cpu_seconds")) - cpu_seconds, 2),
            "gigabytes_per_second": round(options.size_mib * MIB / seconds / 1e9, 3),
            "source_upload_ratio": round(
                sum(call_workers(sources, "get_sent_bytes")) / (options.size_mib * MIB), 2
            ),
        }
        if options.mode == "follow":
            latencies = []
            for _ in range(30):
                target = call_workers(sources, "run_step", stripes)[0]
                latencies += call_workers(learners, "reach_target", [target])
            return summarize_latencies(latencies)
        return result


def summarize_latencies(seconds: list[float]) -> dict[str, float]:
    p50, p99 = np.percentile(seconds, [50, 99]) * 1e3
    return {"p50_ms": round(p50, 2), "p99_ms": round(p99, 2)}


def time_calls(function: Callable[[], object], count: int = 9) -> float:
    durations = []
    for _ in range(count):
        start_time = time.perf_counter()
        function()
        durations.append(time.perf_counter() - start_time)
    return round(statistics.median(durations) * 1e3, 2)


def measure_state(options: argparse.Namespace) -> dict[str, Any]:
    size = options.size_mib * MIB // 4 // options.tensors
    state = {f"t{index}": np.ones(size, np.float32) for index in range(options.tensors)}
    shard, buffer = Shard(state), GradientBuffer(state)
    manifest = shard.compute_manifest()
    update = create_update(buffer, link := UpdateLink(1, "", "", 1))
    result = {
        "hash_ms": time_calls(shard.compute_manifest),
        "save_ms": time_calls(lambda: shard.save_step(manifest, 0)),
        "restore_ms": time_calls(shard.restore_state),
        "store_gradients_ms": time_calls(lambda: buffer.store_gradients(state)),
        "seal_ms": time_calls(lambda: update.seal_chunks(link)),
    }
    hasher = threading.Thread(
        target=lambda: result.update(
            hash_beside_python_ms=time_calls(shard.compute_manifest, 5),
            seal_beside_python_ms=time_calls(lambda: update.seal_chunks(link), 5),
        )
    )
    hasher.start()
    while hasher.is_alive():
        sum(range(100))
    return result


def measure_disk(options: argparse.Namespace) -> dict[str, Any]:
    buffer, stripe = create_gradient_buffer(options.update_kib << 10), Stripe(0, options.sources)
    shard = Shard(create_state(0, count_rows(options.size_mib)))
    shard.save_step(shard.compute_manifest(), 0)
    steps = iter(range(1, 1 << 30))
    with tempfile.TemporaryDirectory() as directory:
        store = DiskStore(Path(directory))

        def write_updates(should_continue: Callable[[int], bool]) -> dict[str, float]:
            latencies: list[float] = []
            while not latencies or should_continue(len(latencies)):
                update = create_update(buffer, UpdateLink(next(steps), "", "", 1))
                start_time = time.perf_counter()
                store.write_update(update, stripe)
                latencies.append(time.perf_counter() - start_time)
            store.retain_objects([0], 1 << 30).result()
            return summarize_latencies(latencies)

        result: dict[str, Any] = {"new_slots": write_updates(lambda count: count < 64)}
        result["reused_slots"] = write_updates(lambda count: count < 32)
        pin = shard.pin_stripe(shard.position[1], Stripe(0, 1))
        writer = threading.Thread(target=store.write_checkpoint, args=(pin, 0))
        start_time = time.perf_counter()
        writer.start()
        result["beside_checkpoint"] = write_updates(lambda count: writer.is_alive())
        result["checkpoint_seconds"] = round(time.perf_counter() - start_time, 2)
        store.close()
    return result


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("mode", choices=["heal", "follow", "mass", "state", "disk"])
    parser.add_argument("--size-mib", type=int, default=256)
    parser.add_argument("--update-kib", type=int, default=64)
    parser.add_argument("--sources", type=int, default=1)
    parser.add_argument("--learners", type=int, default=31, help="for mass")
    parser.add_argument("--link-mbit", type=int, default=200, help="for mass")
    parser.add_argument("--tensors", type=int, default=16, help="for state")
    parser.add_argument("--busy-host", action="store_true", help="the sources run Python code")
    parser.add_argument("--runs", type=int, default=3)
    options = parser.parse_args()
    hosts = ["127.0.0.1"] * (options.sources + 1)
    if options.mode == "mass":
        count = options.sources + options.learners
        limited_links.restart_in_private_network()
        limited_links.create_hosts(count)
        limited_links.limit_links(count, options.link_mbit)
        hosts = list(map(limited_links.get_host_address, range(count)))
    for _ in range(options.runs):
        if options.mode in ("state", "disk"):
            result = (measure_state if options.mode == "state" else measure_disk)(options)
        else:
            result = measure_heal(options, hosts)
        print(json.dumps({"mode": options.mode, **result}), flush=True)


if __name__ == "__main__":
    main()

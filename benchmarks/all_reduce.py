"""Times the epochfence all-reduce and torch.distributed's Gloo alternately.

Each group is a process, on loopback or, with --link-mbit, behind a limited link of its own. A
sample lasts from the last member's start to the last member's end of one all-reduce. Every result
is checked. Prints one JSON object per payload size. `gigabits_per_second` is what one member sends.

    python benchmarks/all_reduce.py --groups 4 --cores 3 --kib 1048576 --repeats 5 --dtype bfloat16
    python benchmarks/all_reduce.py --groups 8 --kib 1024 --variants default topology=two_level
"""

import argparse
import asyncio
import gc
import json
import multiprocessing
import os
import socket
import statistics
import tempfile
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from itertools import count
from multiprocessing.queues import SimpleQueue
from multiprocessing.synchronize import Barrier
from typing import Any

import limited_links
import numpy as np
from numpy.typing import NDArray

from epochfence.collective import Collective, Topology, Tuning
from epochfence.collective.reduction import Segment
from epochfence.protocol.records import Address
from epochfence.state.encodings import Encoding
from epochfence.transport.listener import accept_clients
from epochfence.transport.sockets import create_listener

BARRIER_TIMEOUT_SECONDS = 300
WARM_UP_COUNT = 2
MAX_BFLOAT16_GROUPS = 12
"""With more, the sums of Gloo are rounded, so its result cannot be checked."""
TOKEN = os.environ.setdefault("BENCHMARK_TOKEN", os.urandom(16).hex())
"""Spawned processes inherit it through the environment."""
Vector = NDArray[Any]
Reducer = Callable[[Vector, Vector], object]
Sample = tuple[float, float, float]
"""The start time, the end time and the CPU seconds of one member."""
Intervals = dict[tuple[int, str], list[Sample]]


def parse_tuning(variant: str) -> Tuning:
    """Parse "default" or fields of Tuning, such as "topology=two_level,lane_count=2"."""
    pairs = [item.split("=") for item in variant.split(",") if item != "default"]
    fields: dict[str, Any] = {k: Topology(v) if k == "topology" else int(v) for k, v in pairs}
    return Tuning(**fields)


class EpochfenceReducer:
    def __init__(self, group: int, listeners: list[socket.socket], variant: str) -> None:
        self._group, self._collective = group, Collective(group, TOKEN, parse_tuning(variant))
        self._addresses = [Address(*listener.getsockname()) for listener in listeners]
        self._counter = count(1)
        server = accept_clients(listeners[group], TOKEN, self._pass_socket)
        threading.Thread(target=asyncio.run, args=(server,), daemon=True).start()
        self.enter_epoch(range(len(listeners)))

    async def _pass_socket(self, accepted: socket.socket, _channel: int) -> None:
        self._collective.accept(accepted)

    def enter_epoch(self, groups: range) -> None:
        """A group that is not in `groups` closes its connections and reduces alone."""
        self._groups = frozenset(groups if self._group in groups else [self._group])
        peers = {peer: self._addresses[peer] for peer in self._groups}
        self._collective.set_epoch("benchmark", next(self._counter), peers)

    def start_reduce(self, source: Vector, output: Vector) -> Future[None]:
        step = next(self._counter)
        encoding = Encoding(source.dtype, np.dtype(np.float32), output.dtype)
        segments = [Segment(encoding, source, output)]
        return self._collective.start_reduce(step, 0, segments, self._groups, "")

    def __call__(self, source: Vector, output: Vector) -> None:
        self.start_reduce(source, output).result()


def create_gloo_reducer(group: int, group_count: int, store_path: str) -> Reducer:
    """Gloo sums in place. Neither the copy of the input nor the division is timed."""
    import torch
    import torch.distributed as distributed

    torch.set_num_threads(1)
    distributed.init_process_group(
        "gloo", f"file://{store_path}", rank=group, world_size=group_count
    )
    return lambda _source, output: distributed.all_reduce(
        torch.from_numpy(output.view(np.uint8)).view(getattr(torch, output.dtype.name))
    )


def time_reduce(reducer: Reducer, source: Vector, output: Vector, barrier: Barrier) -> Sample:
    barrier.wait()
    start, start_cpu_time = time.monotonic(), time.process_time()
    reducer(source, output)
    return start, time.monotonic(), time.process_time() - start_cpu_time


def time_repeated_reduce(
    reducer: EpochfenceReducer,
    source: Vector,
    output: Vector,
    barrier: Barrier,
    group: int,
    abort_seconds: float,
) -> Sample:
    """Remove the last group during an all-reduce. The time starts before the abort."""
    reducer.enter_epoch(range(barrier.parties))
    reducer(source, output)
    barrier.wait()
    reducer.start_reduce(source, output)
    time.sleep(abort_seconds)
    start, start_cpu_time = time.monotonic(), time.process_time()
    reducer.enter_epoch(range(barrier.parties - 1))
    reducer(source, output)
    return start, time.monotonic(), time.process_time() - start_cpu_time


def run_member(
    group: int,
    arguments: argparse.Namespace,
    listeners: dict[str, list[socket.socket]],
    store_path: str,
    barrier: Barrier,
    results: "SimpleQueue[Intervals | None]",
) -> None:
    intervals: Intervals = {}
    try:
        if arguments.link_mbit:
            limited_links.enter_host(group)
        if core_count := arguments.cores:
            cores = sorted(os.sched_getaffinity(0))
            os.sched_setaffinity(0, cores[group * core_count :][:core_count])
        reducers = {
            variant: create_gloo_reducer(group, arguments.groups, store_path)
            if variant == "gloo"
            else EpochfenceReducer(group, listeners[variant], variant)
            for variant in arguments.variants
        }
        for kib in arguments.kib:
            dtype = np.dtype(arguments.dtype)
            values = np.arange(1021) % (13 if dtype.itemsize == 2 else 1021)
            summed = range(arguments.groups - (arguments.abort_after_ms is not None))
            source, pattern = (
                np.resize((values + offset).astype(dtype), (kib << 10) // dtype.itemsize)
                for offset in (group, statistics.fmean(summed) if group in summed else group)
            )
            output = np.empty_like(source)
            for _ in range(WARM_UP_COUNT + arguments.repeats):
                for variant, reducer in reducers.items():
                    output[:] = source
                    time.sleep(arguments.pause_ms / 1000)
                    sample = (reducer, source, output, barrier)
                    if arguments.abort_after_ms is None:
                        interval = time_reduce(*sample)
                    else:
                        seconds = arguments.abort_after_ms / 1000
                        interval = time_repeated_reduce(*sample, group, seconds)
                    intervals.setdefault((kib, variant), []).append(interval)
                    barrier.wait()
                    if variant == "gloo":
                        output /= dtype.type(arguments.groups)
                    if not np.array_equal(output.view(np.int64), pattern.view(np.int64)):
                        raise AssertionError(f"{variant} computed a wrong result for {kib} KiB")
    except BaseException:
        barrier.abort()
        results.put(None)
        raise
    results.put(intervals)


def summarize_samples(members: list[list[Sample]], kib: int) -> dict[str, float]:
    all_samples_ms = [
        1000 * (max(end for _, end, _ in sample) - max(start for start, _, _ in sample))
        for sample in zip(*members, strict=True)
    ]
    samples_ms = all_samples_ms[WARM_UP_COUNT:]
    sent_bits = 16 * 1024 * kib * (1 - 1 / len(members))
    cpu_seconds = [sample[2] for member in members for sample in member[WARM_UP_COUNT:]]
    return {
        "gigabits_per_second": round(sent_bits / statistics.median(samples_ms) / 1e6, 1),
        "cpu_ms": round(1000 * statistics.median(cpu_seconds), 3),
        "median_ms": round(statistics.median(samples_ms), 3),
        "mean_ms": round(statistics.fmean(samples_ms), 3),
        "min_ms": round(min(samples_ms), 3),
        "max_ms": round(max(samples_ms), 3),
        "max_warm_up_ms": round(max(all_samples_ms[:WARM_UP_COUNT]), 3),
    }


def create_links(arguments: argparse.Namespace) -> None:
    limited_links.restart_in_private_network()
    limited_links.create_hosts(arguments.groups)
    limited_links.select_congestion_control(arguments.groups, arguments.congestion_control)
    limited_links.limit_links(
        arguments.groups,
        arguments.link_mbit,
        arguments.queue_ms,
        counts_packets=arguments.packet_queue,
    )


def create_group_listener(group: int, has_link: bool) -> socket.socket:
    if not has_link:
        return create_listener("127.0.0.1", [0], TOKEN)
    with ThreadPoolExecutor(1, initializer=limited_links.enter_host, initargs=(group,)) as host:
        return host.submit(
            create_listener, limited_links.get_host_address(group), [0], TOKEN
        ).result()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--groups", type=int, default=8)
    parser.add_argument("--kib", type=int, nargs="+", default=[1, 64, 1024, 16384])
    parser.add_argument("--dtype", choices=["float32", "bfloat16"], default="float32")
    parser.add_argument("--cores", type=int, help="pin each group to this many cores of its own")
    parser.add_argument("--repeats", type=int, default=15)
    parser.add_argument("--pause-ms", type=float, default=0, help="idle time before a sample")
    parser.add_argument("--variants", nargs="+", default=["gloo", "default"])
    parser.add_argument(
        "--abort-after-ms",
        type=float,
        help="time the abort and the repetition without one group, which leaves after this delay",
    )
    parser.add_argument("--link-mbit", type=float)
    parser.add_argument("--queue-ms", type=float, default=20)
    parser.add_argument(
        "--packet-queue", action="store_true", help="queues count packets, not bytes"
    )
    parser.add_argument("--congestion-control", default="cubic")
    arguments = parser.parse_args()
    if arguments.abort_after_ms is not None and "gloo" in arguments.variants:
        parser.error("--abort-after-ms needs --variants without gloo")
    if arguments.dtype == "bfloat16" and arguments.groups > MAX_BFLOAT16_GROUPS:
        parser.error(f"--dtype bfloat16 needs at most {MAX_BFLOAT16_GROUPS} groups")
    if (arguments.cores or 0) * arguments.groups > len(os.sched_getaffinity(0)):
        parser.error("--cores times --groups exceeds the available cores")
    if arguments.link_mbit:
        create_links(arguments)
    os.environ["GLOO_SOCKET_IFNAME"] = "eth0" if arguments.link_mbit else "lo"
    if "gloo" in arguments.variants:
        import torch.distributed  # noqa: F401  The forked members share this import.
    listeners = {
        variant: [
            create_group_listener(group, bool(arguments.link_mbit))
            for group in range(arguments.groups)
        ]
        for variant in arguments.variants
    }
    # The members use duplicates, since a forked child closes the sockets of create_listener.
    listeners = {name: [item.dup() for item in items] for name, items in listeners.items()}
    gc.freeze()  # A full collection of the inherited objects would copy their pages in a sample.
    context = multiprocessing.get_context("fork")
    barrier = context.Barrier(arguments.groups, timeout=BARRIER_TIMEOUT_SECONDS)
    results: SimpleQueue[Intervals | None] = context.SimpleQueue()
    with tempfile.TemporaryDirectory() as directory:
        shared = (arguments, listeners, f"{directory}/store", barrier, results)
        for group in range(arguments.groups):
            context.Process(target=run_member, args=(group, *shared), daemon=True).start()
        members = []
        for _ in range(arguments.groups):
            if (intervals := results.get()) is None:
                raise SystemExit("a member failed")
            members.append(intervals)
    for kib in arguments.kib:
        variants = {
            variant: summarize_samples([member[kib, variant] for member in members], kib)
            for variant in arguments.variants
        }
        result = {"groups": arguments.groups, "kib": kib, "variants": variants}
        if gloo := variants.get("gloo"):
            for summary in variants.values():
                summary["over_gloo"] = round(summary["median_ms"] / gloo["median_ms"], 2)
        if arguments.link_mbit:
            ring_bytes = 2048 * kib * (1 - 1 / arguments.groups)
            result["ideal_ms"] = round(
                1000 * ring_bytes / limited_links.get_payload_rate(arguments.link_mbit), 3
            )
        print(json.dumps(result))


if __name__ == "__main__":
    main()

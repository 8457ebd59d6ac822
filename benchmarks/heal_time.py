"""Heal time in real jobs. Prints one JSON line per run. Every history is checked.

single: `--learners` groups join `--sources` stepping groups, all on limited links. The time runs
        from the first transfer's start to the last admission. With `--min-replicas` above
        `--sources`, the job is stalled until enough learners are healed.
        `--fault` strikes in the middle of the copy.
cold:   `--sources` groups on limited links lose power after `--seconds`, when their log is longest.
        The time runs from the start of all processes to the first newly computed saved step.
churn:  groups on loopback are killed faster than they heal, under `--reconfiguration-hold`.
"""

import argparse
import json
import os
import random
import re
import statistics
import sys
import tempfile
import time
from contextlib import closing
from itertools import pairwise
from pathlib import Path

import limited_links
from real_jobs import MIB, SERVICE_WITHOUT_BACKOFF, check_cluster, get_cpu_seconds

from epochfence.protocol.records import Address
from epochfence.testing.chaos.worker import run_worker
from epochfence.testing.cluster import Cluster, Node
from epochfence.testing.workload import WorkloadSettings

TIMEOUT_SECONDS = 300.0
BASELINE_STEP_COUNT = 4
HOST_VARIABLE = "BENCHMARK_HOST_INDEX"
UNLIMITED_MBIT = 100_000
RUN_ID = "benchmark"
HEAL_PATTERN = re.compile(r"heal ended .* (\d+) state bytes and (\d+) update bytes")


def run_member(start_path: Path) -> None:
    """Wait for `start_path`, so that learners start together despite their imports."""
    limited_links.enter_host(int(os.environ[HOST_VARIABLE]))
    print("imported", flush=True)
    while not start_path.exists():
        time.sleep(0.01)
    run_worker()


def create_workload(options: argparse.Namespace) -> WorkloadSettings:
    return WorkloadSettings(
        state_bytes=int(options.state_mib * MIB) * options.group_size,
        gradient_bytes=int(options.gradient_mib * MIB) * options.group_size,
        group_size=options.group_size,
        compute_seconds=options.compute_seconds,
        gradient_compression=options.gradient_compression,
        # With the job's initial state, a restarted member would replay a short job.
        distinct_initial_states=True,
    )


def get_received_bytes(nodes: list[Node]) -> list[tuple[int, int]]:
    heals = [heal for node in nodes for heal in HEAL_PATTERN.findall(node.read_log())]
    return [(int(state_bytes), int(update_bytes)) for state_bytes, update_bytes in heals]


def get_lost_groups(options: argparse.Namespace) -> range:
    return range((options.sources + options.learners) // 4 * (options.fault == "lose_quarter"))


def count_hosts(options: argparse.Namespace) -> int:
    return int((options.sources + options.learners) * options.group_size)


def limit_links(options: argparse.Namespace) -> None:
    limited_links.limit_links(
        count_hosts(options),
        options.link_mbit,
        options.queue_ms,
        counts_packets=options.packet_queues,
    )


def get_copy_seconds(options: argparse.Namespace) -> float:
    return float(options.state_mib * MIB / limited_links.get_payload_rate(options.link_mbit))


def create_bridged_cluster(directory: Path, options: argparse.Namespace) -> Cluster:
    cluster = Cluster(
        directory,
        group_count=options.sources + options.learners,
        min_replicas=options.min_replicas or options.sources - len(get_lost_groups(options)),
        workload=create_workload(options),
        command=[sys.executable, __file__, "member", f"--start-path={directory / 'start'}"],
        service_options={"reconfiguration_hold": options.reconfiguration_hold, "run_id": RUN_ID},
        token="the-token-of-this-benchmark",
    )
    service = cluster.services[0]
    service.address = Address(limited_links.BRIDGE_HOST, service.address.port)
    service.command.append(f"--listen={service.address}")
    for index, node in enumerate(cluster.get_members(*range(cluster.group_count))):
        node.environment["EPOCHFENCE_QUORUM"] = str(service.address)
        node.environment["EPOCHFENCE_ADVERTISE_HOST"] = limited_links.get_host_address(index)
        node.environment["EPOCHFENCE_RUN_ID"] = RUN_ID
        node.environment[HOST_VARIABLE] = str(index)
    return cluster


def measure_single(directory: Path, options: argparse.Namespace) -> dict[str, object]:
    with create_bridged_cluster(directory, options) as cluster:
        groups, is_stalled = range(cluster.group_count), options.min_replicas > options.sources
        sources = cluster.get_members(*groups[len(get_lost_groups(options)) : options.sources])
        learners = cluster.get_members(*groups[options.sources :])
        limited_links.limit_links(count_hosts(options), UNLIMITED_MBIT)
        (directory / "start").touch()
        cluster.start_all()
        first_epoch = cluster.wait_for_groups(groups, TIMEOUT_SECONDS).epoch
        (directory / "start").unlink()
        cluster.kill(*learners)
        for node in learners:
            node.log_path.write_text("")
        cluster.restart(*learners, wipe=True)
        limit_links(options)
        status = cluster.wait_until(
            lambda _: all("imported" in node.read_log() for node in learners), TIMEOUT_SECONDS
        )
        if not is_stalled:
            status = cluster.wait_for_step((status.saved_step or 0) + 2, TIMEOUT_SECONDS)
        baseline_time, baseline_cpu = time.time(), get_cpu_seconds(sources)
        if not is_stalled:
            cluster.wait_for_step((status.saved_step or 0) + BASELINE_STEP_COUNT, TIMEOUT_SECONDS)
        start_time, start_cpu = time.time(), get_cpu_seconds(sources)
        time.sleep(random.random() * (start_time - baseline_time) / BASELINE_STEP_COUNT)
        (directory / "start").touch()
        with closing(limited_links.HeartbeatProbe(options.sources * options.group_size)) as probe:
            if options.fault:
                time.sleep(get_copy_seconds(options) / 2)
                cluster.kill(*cluster.get_members(*get_lost_groups(options)))
            if options.fault == "restart_service":
                cluster.restart(cluster.services[0])
            cluster.wait_until(lambda status: status.epoch > first_epoch, TIMEOUT_SECONDS)
            cluster.wait_for_groups(groups[len(get_lost_groups(options)) :], TIMEOUT_SECONDS)
        end_time, end_cpu = time.time(), get_cpu_seconds(sources)

    report = check_cluster(cluster)
    transfers = [transfer for transfer in report.transfers if transfer.opened_at > start_time]
    opened_at = transfers[0].opened_at
    admissions = [e.time for e in report.epochs if e.time > opened_at and "admitted" in e.cause]
    shard_bytes, link_rate = (
        options.state_mib * MIB,
        limited_links.get_payload_rate(options.link_mbit),
    )
    received = get_received_bytes(learners)
    result: dict[str, object] = {
        "heal_seconds": admissions[-1] - opened_at,
        "first_admission_seconds": admissions[0] - opened_at,
        "copy_seconds": shard_bytes / link_rate,
        "epochs": len(admissions),
        "aborted_transfers": sum(transfer.state == "aborted" for transfer in transfers),
        "snapshots": len({transfer.snapshot_step for transfer in transfers}),
        "heartbeat_silence_seconds": probe.max_silence_seconds,
        "state_bytes_ratio": sum(each[0] for each in received) / len(learners) / shard_bytes,
        "update_bytes_ratio": sum(each[1] for each in received) / len(learners) / shard_bytes,
    }
    if not is_stalled:
        gaps = [(b.time, b.time - a.time) for a, b in pairwise(report.steps)]
        step_seconds = statistics.median(g for t, g in gaps if baseline_time < t <= start_time)
        heal_gaps = [gap for end, gap in gaps if end > opened_at]
        ideal_seconds = shard_bytes / (link_rate - options.gradient_mib * MIB / step_seconds)
        result |= {
            "ideal_seconds": ideal_seconds,
            "ratio": (admissions[-1] - opened_at) / ideal_seconds,
            "step_seconds": step_seconds,
            "heal_step_seconds": statistics.median(heal_gaps),
            "stall_seconds": max(heal_gaps) - step_seconds,
            "hold_seconds": admissions[-1] - max(t for t, _ in gaps if t < admissions[-1]),
            "lost_seconds": sum(heal_gaps) - len(heal_gaps) * step_seconds,
            "source_cores": (start_cpu - baseline_cpu) / (start_time - baseline_time),
            "heal_source_cores": (end_cpu - start_cpu) / (end_time - start_time),
        }
    return result


def measure_cold(directory: Path, options: argparse.Namespace) -> dict[str, object]:
    with create_bridged_cluster(directory, options) as cluster:
        limited_links.limit_links(count_hosts(options), UNLIMITED_MBIT)
        (directory / "start").touch()
        cluster.start_all()
        cluster.wait_for_groups(range(cluster.group_count), TIMEOUT_SECONDS)
        limit_links(options)
        time.sleep(options.seconds)
        base_step = cluster.wait_until(lambda _: True).checkpoint_step or 0
        # No commit record names the next checkpoint yet when it is complete.
        status = cluster.wait_until(lambda s: s.checkpoint_step != base_step, TIMEOUT_SECONDS)
        cluster.kill(*cluster.nodes)
        start_time, saved_step = time.time(), status.saved_step or 0
        cluster.start_all()
        cluster.wait_for_step(saved_step + 1, TIMEOUT_SECONDS)
        end_time = time.time()

    report = check_cluster(cluster)
    times = [step.time for step in report.steps if step.time < start_time]
    return {
        "cold_start_seconds": end_time - start_time,
        "epoch_seconds": min(e.time for e in report.epochs if e.time > start_time) - start_time,
        "copy_seconds": get_copy_seconds(options),
        "step_seconds": statistics.median(b - a for a, b in pairwise(times)),
        "log_length": saved_step - base_step,
    }


def measure_churn(directory: Path, options: argparse.Namespace) -> dict[str, object]:
    groups, generator = range(options.sources + options.learners), random.Random(options.seed)
    rate = limited_links.get_payload_rate(options.link_mbit)
    with Cluster(
        directory,
        group_count=len(groups),
        min_replicas=options.sources,
        workload=create_workload(options),
        service_command=SERVICE_WITHOUT_BACKOFF,
        service_options={"reconfiguration_hold": options.reconfiguration_hold},
    ) as cluster:
        cluster.start_all()
        cluster.wait_for_groups(groups, TIMEOUT_SECONDS)
        members = cluster.get_members(*groups)
        for node in members:
            node.environment["EPOCHFENCE_HEAL_RATE_LIMIT"] = str(rate)
            node.log_path.write_text("")
        start_time, kill_count = time.time(), 0
        while time.time() < start_time + options.seconds:
            time.sleep(generator.uniform(0, 2 * options.kill_interval))
            node = members[1 + kill_count % (len(groups) - 1)]  # Group 0 has the initial state.
            status = cluster.wait_until(lambda _: True)
            if node.group in status.groups and len(status.groups) > options.sources:
                cluster.restart(node, wipe=True)
                kill_count += 1
        cluster.wait_for_groups(groups, TIMEOUT_SECONDS)

    report = check_cluster(cluster)
    transfers = [transfer for transfer in report.transfers if transfer.opened_at > start_time]
    opened_at: dict[int, float] = {}
    durations = []
    for transfer in transfers:
        opened_at.setdefault(transfer.group, transfer.opened_at)
        if transfer.state == "completed" and transfer.ended_at:
            durations.append(transfer.ended_at - opened_at.pop(transfer.group))
    steps = [step for step in report.steps if 0 < step.time - start_time < options.seconds]
    shard_bytes = options.state_mib * MIB
    batch_seconds = sum(step.contributor_count for step in steps) * options.compute_seconds
    return {
        "kills": kill_count,
        "copy_seconds": shard_bytes / rate,
        "mean_heal_seconds": statistics.fmean(durations),
        "max_heal_seconds": max(durations),
        "epochs": sum(epoch.time > start_time for epoch in report.epochs),
        "aborted_transfers": sum(transfer.state == "aborted" for transfer in transfers),
        "state_bytes_ratio": statistics.fmean(b for b, _ in get_received_bytes(members) if b)
        / shard_bytes,
        "goodput": batch_seconds / options.seconds / len(groups),
    }


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("mode", choices=["single", "cold", "churn", "member"])
    parser.add_argument("--sources", type=int, default=4)
    parser.add_argument("--learners", type=int, default=1)
    parser.add_argument("--min-replicas", type=int, default=0, help="default: --sources")
    parser.add_argument("--group-size", type=int, default=1, help="each rank has its own link")
    parser.add_argument("--state-mib", type=float, default=128, help="per rank")
    parser.add_argument("--gradient-mib", type=float, default=0.25)
    parser.add_argument("--gradient-compression", help="--gradient-mib is the compressed size")
    parser.add_argument("--compute-seconds", type=float, default=0.25)
    parser.add_argument("--link-mbit", type=float, default=100)
    parser.add_argument("--queue-ms", type=float, default=20, help="the depth of a link's queue")
    parser.add_argument("--packet-queues", action="store_true", help="queues count packets")
    parser.add_argument("--congestion-control", help="such as cubic or bbr; default: the system's")
    parser.add_argument("--fault", choices=["restart_service", "lose_quarter"], help="for single")
    parser.add_argument("--reconfiguration-hold", type=float)
    parser.add_argument("--seconds", type=float, default=90, help="for cold and churn")
    parser.add_argument("--kill-interval", type=float, default=4, help="for churn")
    parser.add_argument("--seed", type=int, default=0, help="for churn")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--directory", type=Path, help="keeps the logs of each run")
    parser.add_argument("--start-path", type=Path, help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.mode == "member":
        return run_member(options.start_path)
    if options.mode == "cold":
        options.learners = 0
    if options.mode != "churn":
        limited_links.restart_in_private_network()
        limited_links.create_hosts(count_hosts(options))
        if options.congestion_control:
            limited_links.select_congestion_control(
                count_hosts(options), options.congestion_control
            )
    measure = {"single": measure_single, "cold": measure_cold, "churn": measure_churn}[options.mode]
    for run in range(options.runs):
        with tempfile.TemporaryDirectory(prefix="epochfence-") as directory:
            result = measure((options.directory or Path(directory)) / f"run-{run}", options)
        result["load_average"] = os.getloadavg()[0]
        rounded = {k: round(v, 3) if isinstance(v, float) else v for k, v in result.items()}
        print(json.dumps(rounded), flush=True)
    return None


if __name__ == "__main__":
    main()

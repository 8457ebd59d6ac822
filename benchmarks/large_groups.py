"""Measures the control plane of groups of thousands of ranks, and prints one JSON object per case.

    python benchmarks/large_groups.py 16x1024 16x8192
    python benchmarks/large_groups.py 3x8192 --real-ranks 8192

The service and every leader are real, in a process each. So are the first `--real-ranks` ranks of
group 0 and their aggregators. Each other block of 64 ranks is a stand-in: one lightweight member,
whose real messages are sent once per rank over an aggregator's connection. No member carries data.
With `--launchers`, the service needs two open files for every 8 ranks.
"""

import argparse
import asyncio
import itertools
import json
import secrets
import statistics
import sys
import tempfile
import time
from dataclasses import replace
from pathlib import Path

import msgspec
import uvloop
from control_plane import split_groups
from job_viewer import JobViewer
from real_jobs import get_cpu_seconds

from epochfence.aggregator.frames import ChildMessages, Delivery, MessageRun, Registration
from epochfence.group.machine import HEARTBEAT_SECONDS
from epochfence.member.settings import load_settings
from epochfence.protocol.columns import encode_columns
from epochfence.protocol.member_settings import DEFAULT_AGGREGATOR_FAN_OUT as FAN_OUT
from epochfence.protocol.own_checksums import expand_own_checksums, select_own_checksums
from epochfence.protocol.rank_messages import (
    Applied,
    Computed,
    RankCommand,
    RankHeartbeat,
    Reduced,
)
from epochfence.protocol.records import Address
from epochfence.rank.client import MemberClient
from epochfence.testing.cluster import Cluster, has_epoch_saved_step
from epochfence.testing.lightweight import Behavior, LightweightMember
from epochfence.transport.connection import Connection
from epochfence.transport.framing import encode_payload
from epochfence.transport.handshake import Channel
from epochfence.transport.sockets import connect_async

LEADER_PORT, FIRST_RANK_PORT = 10_000, 10_100
RANKS_PER_PROCESS = 512
RANKS_PER_MACHINE = 8
LAUNCHER_PROCESS_COUNT = 8
TIMEOUT_SECONDS = 180
VARYING_FIELDS = {
    Applied: ("checksum", "update_checksum", "update_bytes", "sync_seconds", "apply_seconds"),
    Computed: ("compute_seconds", "gradient_layout", "group_wait_seconds"),
    RankHeartbeat: ("is_blocked", "command_count"),
    Reduced: ("summand", "send_seconds"),
}
"""These differ between the ranks of a real job, so a stand-in sends one value per rank."""


class StandInClient(MemberClient):
    """Speaks for the block of ranks that starts at its own. Its `quorum` is the leader."""

    _uplink = None

    async def run(self):
        settings, executor = self._settings, self._executor
        block = range(settings.rank, min(settings.rank + FAN_OUT, settings.group_size))
        self._tunnel_ids = list(range(len(block)))
        while True:
            try:
                socket = await connect_async(settings.quorum[0], Channel.AGGREGATOR, settings.token)
                break
            except OSError:
                await asyncio.sleep(HEARTBEAT_SECONDS)
        frame_type = list[Delivery[RankCommand]]
        self._uplink = Connection(frame_type, self._handle_deliveries, lambda: None)
        await self._uplink.attach_socket(socket)
        join = self._create_join()
        joins = [msgspec.structs.replace(join, rank=rank) for rank in block]
        registration = Registration(self.address, block.start, len(block))
        run = MessageRun(self._tunnel_ids, joins[0], encode_columns(joins))
        self._uplink.send_message(ChildMessages([run], registration))
        # An aggregator sends the heartbeats of one interval in two or three frames.
        for ids in itertools.cycle((self._tunnel_ids[::2], self._tunnel_ids[1::2])):
            await asyncio.sleep(HEARTBEAT_SECONDS / 2)
            self.send_reply(executor.create_heartbeat(), ids)

    def _handle_deliveries(self, deliveries):
        for delivery in deliveries:
            for command in delivery.messages if delivery.tunnel_ids[0] == 0 else ():
                if delivery.checksum_indexes:
                    command = select_own_checksums(command, delivery.checksum_indexes[0])
                self._leader_link.record_command(command, self._settings.quorum[0])
                self._handle_command(expand_own_checksums(command, self._settings.rank))

    def send_reply(self, reply, tunnel_ids=None):
        if self._uplink and self._uplink.is_open:
            reply, tunnel_ids = (
                self._leader_link.record_reply(reply),
                tunnel_ids or self._tunnel_ids,
            )
            columns = {
                name: msgspec.Raw(encode_payload([getattr(reply, name)] * len(tunnel_ids)))
                for name in VARYING_FIELDS.get(type(reply), ())
            }
            self._uplink.send_message(ChildMessages([MessageRun(tunnel_ids, reply, columns)]))


async def run_stand_ins(leader, compute_seconds):
    base = load_settings(quorum=leader)
    behavior = Behavior(compute_seconds, block_size=FAN_OUT)
    members = [
        LightweightMember(replace(base, rank=rank), behavior, None, StandInClient)
        for rank in range(base.rank, base.group_size, FAN_OUT)
    ]
    await asyncio.gather(*(member.run() for member in members))


def create_group(cluster, group, real_count, compute_seconds):
    """Return the leader's node, followed by the others."""
    pace = f"--compute-seconds={compute_seconds}"
    real = [sys.executable, "-m", "epochfence.testing.lightweight", f"--groups={group}", pace]
    real.append(f"--block-size={FAN_OUT}")
    leader = cluster.create_member(group, 0, command=[*real, "--ranks=0", "--print-steps"])
    leader.environment["EPOCHFENCE_PORT_RANGE"] = f"{LEADER_PORT}-{FIRST_RANK_PORT - 1}"
    nodes = [leader]
    for first in range(1, real_count, RANKS_PER_PROCESS):
        ranks = f"--ranks={first}-{min(first + RANKS_PER_PROCESS, real_count) - 1}"
        nodes.append(cluster.create_member(group, first, command=[*real, ranks]))
        nodes[-1].environment["EPOCHFENCE_PORT_RANGE"] = f"{FIRST_RANK_PORT}-32767"
    if real_count < cluster.group_size:
        address = Address(leader.address.host, LEADER_PORT)
        command = [sys.executable, __file__, f"--leader={address}", pace]
        nodes.append(cluster.create_member(group, real_count, command=command))
    return nodes


def create_command(name, groups, *arguments):
    path = Path(__file__).with_name(name)
    return [sys.executable, str(path), f"--groups={groups[0]}-{groups[-1]}", *arguments]


def create_launchers(cluster, group_size, options):
    machine_count, nodes = max(1, group_size // RANKS_PER_MACHINE), []
    start_seconds = cluster.group_count * machine_count / options.launcher_rate
    sizes = [f"--group-size={machine_count}", f"--start-seconds={start_seconds}"]
    for groups in split_groups(cluster.group_count, LAUNCHER_PROCESS_COUNT):
        command = create_command("lightweight_launchers.py", groups, *sizes)
        nodes.append(cluster.create_member(groups[0], 0, suffix="-launchers", command=command))
    return nodes if options.launchers else []


def wait_for_launchers(nodes, since):
    """Return the seconds from `since` until every launcher has had a status."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    for node in nodes:
        while not any(
            line.startswith('{"time"') and json.loads(line)["oldest_status_time"] >= since
            for line in node.read_log().split("\n")[-2:-1]
        ):
            if time.monotonic() > deadline:
                raise TimeoutError(f"a launcher has no status: {node.read_log()[-2000:]}")
            time.sleep(0.25)
    return time.time() - since


def read_saved_steps(leader):
    lines = leader.read_log().split("\n")[:-1]
    return [json.loads(line) for line in lines if line.startswith('{"step"')]


def wait_for_saved_step(leader, predicate):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        if step := next(filter(predicate, read_saved_steps(leader)), None):
            return step["time"]
        time.sleep(0.05)
    raise TimeoutError(f"no step was saved: {leader.read_log()[-2000:]}")


def measure_case(group_count, group_size, options, directory):
    with Cluster(
        directory,
        group_count=group_count,
        group_size=group_size,
        environment={"EPOCHFENCE_HISTORY_DIR": ""},
        token=secrets.token_hex(16),
    ) as cluster:
        real_counts = [min(options.real_ranks, group_size), *[1] * (group_count - 1)]
        groups = [
            create_group(cluster, *e, options.compute_seconds) for e in enumerate(real_counts)
        ]
        leader, service = groups[0][0], cluster.services[0]
        viewer, started_at = JobViewer(cluster, options.viewer), time.time()
        cluster.start(service, *itertools.chain(*groups))
        before = cluster.wait_until(
            lambda s: len(s.groups) == group_count and has_epoch_saved_step(s), TIMEOUT_SECONDS
        )
        figures = {"start_seconds": time.time() - started_at, "start_epochs": before.epoch}
        cluster.start(*(launchers := create_launchers(cluster, group_size, options)))
        figures["launcher_start_seconds"] = wait_for_launchers(launchers, time.time())
        time.sleep(options.warmup_seconds)
        first, start = [get_cpu_seconds([node]) for node in (leader, service)], time.time()
        figures |= viewer.watch_job(options.seconds)
        last, end = [get_cpu_seconds([node]) for node in (leader, service)], time.time()
        times = [step["time"] for step in read_saved_steps(leader) if step["time"] > start]
        rounds = [1000 * (b - a - options.compute_seconds) for a, b in itertools.pairwise(times)]
        status = cluster.wait_for_step(0)
        figures |= {
            "round_count": len(rounds),
            "round_p50_ms": statistics.median(rounds),
            "round_p99_ms": statistics.quantiles(rounds, n=100, method="inclusive")[98],
            "leader_cores": (last[0] - first[0]) / (end - start),
            "service_cores": (last[1] - first[1]) / (end - start),
            "removals": status.counters["removals"],
        }
        cluster.kill(service)
        time.sleep(1)
        restarted_at, known_step = time.time(), read_saved_steps(leader)[-1]["step"]
        cluster.start(service)
        # The first commit may be one that the previous process had logged.
        saved_at = wait_for_saved_step(leader, lambda step: step["step"] > known_step + 1)
        launcher_seconds = wait_for_launchers(launchers, saved_at)
        figures["restart_launcher_seconds"] = launcher_seconds + saved_at - restarted_at
        time.sleep(options.warmup_seconds)
        status = cluster.wait_for_groups(range(group_count), TIMEOUT_SECONDS)
        figures["restart_seconds"] = saved_at - restarted_at
        figures["restart_removals"] = status.counters["removals"]
        lost_at = time.time()
        cluster.kill(*groups[-1])
        saved_at = wait_for_saved_step(leader, lambda step: step["epoch"] > status.epoch)
        figures["group_loss_seconds"] = saved_at - lost_at
    return {name: round(value, 3) for name, value in figures.items()}


def run_benchmark():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("cases", nargs="*", default=["16x1024", "16x8192"], metavar="GROUPSxSIZE")
    parser.add_argument("--real-ranks", type=int, default=FAN_OUT + 1)
    parser.add_argument("--seconds", type=float, default=20.0)
    parser.add_argument("--warmup-seconds", type=float, default=4.0)
    parser.add_argument("--compute-seconds", type=float, default=0.0)
    parser.add_argument("--launchers", action="store_true", help="add one per 8 ranks")
    parser.add_argument("--launcher-rate", type=float, default=8192.0, help="starts per second")
    parser.add_argument("--viewer", action="store_true", help="read the dashboard every second")
    parser.add_argument("--leader", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.leader:
        uvloop.run(run_stand_ins(options.leader, options.compute_seconds))
        return
    for case in options.cases:
        with tempfile.TemporaryDirectory() as directory:
            figures = measure_case(*map(int, case.split("x")), options, Path(directory))
        print(json.dumps({"case": case, **figures}), flush=True)


if __name__ == "__main__":
    run_benchmark()

"""Partitions a job on two hosts that both keep their route to the store. Prints one JSON object.

Host 0 has the service and group 0, and replaces all other groups with empty disks. Host 1 has those
groups' original disks, and starts a second service. The arguments are a directory, the group count,
and the host that acts first, or "both".
"""

import json
import os
import sys
import time
from contextlib import closing, suppress
from pathlib import Path

import limited_links
import numpy as np

sys.path.insert(0, str(Path(__file__).parents[1]))
from jobs.support import wait_for_result
from launcher.commands import EPOCHFENCE, Workspace
from uploads.minio_server import MinioServer, get_client_environment

from epochfence import Replica
from epochfence.protocol.records import parse_addresses
from epochfence.transport.client import fetch_status

ADDRESSES = [f"{limited_links.get_host_address(host)}:7000" for host in range(2)]
OBSERVATION_SECONDS = 10


def run_member(host):
    def apply_update(state, gradients, step_index):
        state["weights"] += gradients["weights"]

    def record_saved_step(saved):
        event = {"kind": "saved", "host": host, "index": saved.index, "weight": state["weights"][0]}
        with open("events.jsonl", "ab", buffering=0) as events:
            events.write(json.dumps(event).encode() + b"\n")

    state = {"weights": np.zeros(1)}
    with Replica(state, apply_update, on_saved=record_saved_step) as replica:
        for _ in replica.iter_steps(100_000):
            time.sleep(0.05)
            replica.submit_gradients({"weights": np.random.default_rng().random(1)})


class PartitionedJob:
    def __init__(self, workspace, group_count):
        self._workspace, self._group_count = workspace, group_count

    def _start_command(self, host, *arguments):
        return self._workspace.start_program(
            "ip", "netns", "exec", f"n{host}", *EPOCHFENCE, *arguments
        )

    def start_service(self, host):
        options = (f"--groups={self._group_count}", "--checkpoint-url=s3://bucket/job")
        options += (f"--listen={ADDRESSES[host]}", f"--data-dir=service-{host}")
        self._start_command(host, "serve", *options, "--heartbeat-timeout=5")

    def start_groups(self, host, groups):
        for group in groups:
            options = (f"--quorum={','.join(ADDRESSES)}", f"--group={group}", "--standbys=0")
            program = ("--", sys.executable, __file__, "member", host)
            self._start_command(host, "run", *options, f"--data-dir=disk-{host}-{group}", *program)

    def get_status(self, host):
        with suppress(OSError):
            return fetch_status(parse_addresses(ADDRESSES[host]), os.environ["EPOCHFENCE_TOKEN"])
        return None

    def has_all_reports(self, host):
        status = self.get_status(host)
        details = status.group_details if status else ()
        return sum(each.state != "absent" for each in details) >= self._group_count - host

    def is_recovering(self, host):
        status = self.get_status(host)
        return status is not None and status.stall_kind == "recovering"

    def get_last_step(self, host):
        events = self._workspace.get_events("saved", host=host)
        return max((event.index for event in events), default=0)


def partition_job(workspace, group_count, first_host):
    job, others = PartitionedJob(workspace, group_count), range(1, group_count)
    job.start_service(0)
    job.start_groups(0, [0])
    job.start_groups(1, others)
    wait_for_result(lambda: min(map(job.get_last_step, range(2))) > 2, "steps on both hosts")
    wait_for_result(lambda: job.get_status(0).upload.has_witness, "the witness")
    limited_links.run_commands("for v in v0 v1; do bridge link set dev $v isolated on; done")
    start_time = time.monotonic()
    # A step that was running at the partition may be saved by the next service.
    last_shared_step = job.get_status(0).saved_step + 2

    def list_training_hosts():
        return [host for host in range(2) if job.get_last_step(host) > last_shared_step]

    actions = [lambda: job.start_groups(0, others), lambda: job.start_service(1)]
    if first_host != "both":
        actions.pop(int(first_host))()
        wait_for_result(list_training_hosts, "a step after the partition")
        resume_seconds = time.monotonic() - start_time
    for run_action in actions:
        run_action()
    if first_host == "both":
        wait_for_result(list_training_hosts, "a step after the partition")
        resume_seconds = time.monotonic() - start_time
    wait_for_result(lambda: all(map(job.has_all_reports, range(2))), "both services' reports")
    # Service 0 lists its partitioned members as present until their replacements have started.
    wait_for_result(lambda: any(map(job.is_recovering, range(2))), "a recovering service")
    time.sleep(OBSERVATION_SECONDS)
    weights = {(event.index, event.weight) for event in workspace.get_events("saved")}
    return {
        "training_hosts": list_training_hosts(),
        "forked_step_count": len(weights) - len(dict(weights)),
        "resume_seconds": round(resume_seconds, 1),
        "stall_reasons": [job.get_status(host).stall_reason for host in range(2)],
    }


def main():
    directory, group_count, first_host = Path(sys.argv[1]), int(sys.argv[2]), sys.argv[3]
    limited_links.restart_in_private_network()
    limited_links.create_hosts(2)
    for name in [name for name in os.environ if name.startswith("AWS_")]:
        del os.environ[name]
    os.environ |= get_client_environment(limited_links.BRIDGE_HOST, 7001)
    os.environ |= {"EPOCHFENCE_TOKEN": os.urandom(32).hex(), "EPOCHFENCE_RUN_ID": "partition"}
    minio = MinioServer(directory / "minio", limited_links.BRIDGE_HOST, 7001)
    with closing(minio), closing(Workspace(directory)) as workspace:
        minio.create_bucket("bucket")
        result = partition_job(workspace, group_count, first_host)
    print(json.dumps(result))


if __name__ == "__main__":
    if sys.argv[1] == "member":
        run_member(int(sys.argv[2]))
    else:
        main()

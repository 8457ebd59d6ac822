"""Measures the training time that an upload or an export costs on saturated links.

Each group has a host whose link tc limits, and sleeps for --compute-seconds per step. Its ranks
divide the state and the gradient. The store is MinIO on the bridge of a private network. The
holders' exports go to a local directory, but each of their bytes also crosses the link. In
`fetching_export`, one process on the first host fetches the state instead. Prints one JSON object.

    python benchmarks/upload_cost.py --transfer upload
"""

import argparse
import json
import os
import shutil
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack, closing, suppress
from itertools import pairwise
from pathlib import Path

import limited_links
import numpy as np
import remote_files

from epochfence.protocol.records import parse_addresses
from epochfence.transport.client import fetch_status

sys.path.insert(0, str(Path(__file__).parents[1] / "tests" / "uploads"))
from minio_server import MinioServer, get_client_environment

QUORUM, STORE_PORT = f"{limited_links.BRIDGE_HOST}:7000", 7001
COMMAND = (sys.executable, "-m", "epochfence")
FILE_SERVER_ADDRESS = (limited_links.BRIDGE_HOST, 7002)
FETCHING_COMMAND = (
    sys.executable,
    "-c",
    "from epochfence.checkpoint import export; export.MIN_SHARED_EXPORT_BYTES = 1 << 62\n"
    "from epochfence.cli import main; main()",
)
TRANSFERS = ("upload", "export", "weights_export", "fetching_export")
TIMEOUT_SECONDS = 180
STEADY_STEP_COUNT = 8


def run_member(arguments):
    from epochfence import Replica

    remote_files.route_exports_through(FILE_SERVER_ADDRESS)
    gradient = np.ones(int(arguments.gradient_mib * 2**18 / arguments.group_size), np.float32)

    filter_count = int(8 * (arguments.state_mib - arguments.gradient_mib) / arguments.group_size)
    rank = int(os.environ["EPOCHFENCE_RANK"])
    filters = np.random.default_rng(rank).random((filter_count, 16, 16, 128), np.float32)
    if arguments.channels_last:
        filters = filters.transpose(0, 3, 1, 2)
    state = {"model.filters": filters, "model.weights": gradient.copy()}

    def apply_update(state, gradients, step_index):
        state["model.weights"] += gradients["gradient"]

    def record_saved_step(saved):
        if os.environ["EPOCHFENCE_GROUP"] == "0" and rank == 0:
            with open(Path(arguments.member, "saved"), "a") as file:
                print(time.monotonic(), file=file)

    with Replica(state, apply_update, on_saved=record_saved_step) as replica:
        for _ in replica.iter_steps(1_000_000):
            time.sleep(arguments.compute_seconds)
            replica.submit_gradients({"gradient": gradient})


def wait_until(is_done):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        with suppress(OSError):
            if is_done():
                return
        time.sleep(0.05)
    raise TimeoutError(f"no result within {TIMEOUT_SECONDS} s")


def get_upload_status():
    return fetch_status(parse_addresses(QUORUM), os.environ["EPOCHFENCE_TOKEN"]).upload


class Job(ExitStack):
    def start_job(self, arguments):
        self.directory = Path(self.enter_context(tempfile.TemporaryDirectory()))
        self.callback(time.sleep, 1)  # Killed members must have exited before the deletion.
        for name in [name for name in os.environ if name.startswith("AWS_")]:
            del os.environ[name]
        os.environ |= {
            "EPOCHFENCE_TOKEN": os.urandom(32).hex(),
            "EPOCHFENCE_RUN_ID": "upload-cost",
            **get_client_environment(limited_links.BRIDGE_HOST, STORE_PORT),
        }
        minio = MinioServer(self.directory / "minio", limited_links.BRIDGE_HOST, STORE_PORT)
        self.enter_context(closing(minio)).create_bucket("bucket")
        options = [f"--groups={arguments.groups}", f"--listen={QUORUM}", "--retained-checkpoints=0"]
        options += ["--checkpoint-url=s3://bucket/job", "--retained-uploads=1"]
        self._file_server = remote_files.FileServer(FILE_SERVER_ADDRESS)
        interval = arguments.upload_interval if arguments.transfer == "upload" else 3600
        options += [f"--upload-interval={interval}", "--heartbeat-timeout=10"]
        self._start_process([*COMMAND, "serve", *options, f"--data-dir={self.directory}/service"])
        program = [sys.executable, *sys.argv, f"--member={self.directory}"]
        for group in range(arguments.groups):
            options = [f"--quorum={QUORUM}", f"--group={group}", "--standbys=0"]
            options += [f"--data-dir={self.directory}/{group}"]
            options += [f"--group-size={arguments.group_size}"]
            host = ["ip", "netns", "exec", f"n{group}"]
            self._start_process([*host, *COMMAND, "run", *options, "--", *program])

    def _start_process(self, command, **keywords):
        process = self.enter_context(subprocess.Popen(command, stdout=sys.stderr, **keywords))
        self.callback(process.kill)

    def read_times(self):
        return list(map(float, (self.directory / "saved").read_text().split("\n")[:-1]))

    def measure_loss(self, run_transfer):
        """Compare the steps during `run_transfer` with the median of those that follow it."""
        first = len(self.read_times()) - 1
        run_transfer()
        last = len(self.read_times()) + 1
        wait_until(lambda: len(self.read_times()) > last + STEADY_STEP_COUNT)
        times = self.read_times()
        steady = times[last : last + STEADY_STEP_COUNT + 1]
        step_seconds = statistics.median(later - earlier for earlier, later in pairwise(steady))
        seconds = times[last] - times[first]
        lost_seconds = seconds - (last - first) * step_seconds
        sample = {"seconds": seconds, "step_seconds": step_seconds, "lost_seconds": lost_seconds}
        return sample | self._file_server.summarize_traffic(times[first])

    def export_state(self, transfer):
        output = self.directory / "export"
        options = [f"--quorum={QUORUM}", f"--output={output}"]
        options += ["--weights-only"] * (transfer == "weights_export")
        command = FETCHING_COMMAND if transfer == "fetching_export" else COMMAND
        host = ["ip", "netns", "exec", "n0"]
        subprocess.run([*host, *command, "export", *options], check=True, stdout=sys.stderr)
        shutil.rmtree(output)


def measure_transfers(job, arguments):
    def is_idle():
        return get_upload_status().running_step is None

    share_bytes = arguments.state_mib * 2**20 / arguments.groups
    share_seconds = share_bytes / limited_links.get_payload_rate(arguments.link_mbit)
    wait_until(lambda: (upload := get_upload_status()) and upload.step is not None)
    wait_until(is_idle)
    samples = []
    for _ in range(arguments.runs):
        if arguments.transfer == "upload":
            if not is_idle():
                raise RuntimeError("an upload has overlapped steady steps; raise --upload-interval")
            wait_until(lambda: not is_idle())
            samples.append(job.measure_loss(lambda: wait_until(is_idle)))
        else:
            samples.append(job.measure_loss(lambda: job.export_state(arguments.transfer)))
    for sample in samples:
        sample["lost_share"] = sample["lost_seconds"] / sample["seconds"]
        sample["link_share"] = share_seconds / sample["seconds"]
        sample.update((name, round(value, 3)) for name, value in sample.items())
    return {"samples": samples, "link_seconds_of_one_share": round(share_seconds, 2)}


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("--groups", type=int, default=6)
    parser.add_argument("--group-size", type=int, default=1)
    parser.add_argument("--state-mib", type=float, default=120)
    parser.add_argument("--gradient-mib", type=float, default=3)
    parser.add_argument("--compute-seconds", type=float, default=0)
    parser.add_argument("--link-mbit", type=float, default=100)
    parser.add_argument("--upload-interval", type=float, default=22)
    parser.add_argument("--transfer", choices=TRANSFERS, default="upload")
    parser.add_argument("--channels-last", action="store_true")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--member", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if arguments.member:
        run_member(arguments)
        return
    limited_links.restart_in_private_network()
    limited_links.create_hosts(arguments.groups)
    limited_links.select_congestion_control(arguments.groups, "cubic")
    limited_links.limit_links(arguments.groups, arguments.link_mbit, 60)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("received SIGTERM"))
    with Job() as job:
        job.start_job(arguments)
        print(json.dumps(measure_transfers(job, arguments)))


if __name__ == "__main__":
    main()

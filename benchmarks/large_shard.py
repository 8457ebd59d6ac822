"""A job of two groups with a shard above 4 GiB: a kill, a heal, a cold start and two exports.

Prints the seconds of each phase as JSON. Needs about 7 shards of memory and 7 of disk.
"""

import argparse
import json
import os
import shutil
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from epochfence.checkpoint.export import export_from_disks, export_from_service
from epochfence.checkpoint.file import read_export
from epochfence.testing.checker import check_history
from epochfence.testing.cluster import Cluster
from epochfence.testing.workload import Workload, WorkloadSettings

TIMEOUT_SECONDS = 600.0


@contextmanager
def time_phase(name: str) -> Iterator[None]:
    start_time = time.monotonic()
    yield
    seconds, load = round(time.monotonic() - start_time, 1), round(os.getloadavg()[0])
    print(json.dumps({"phase": name, "seconds": seconds, "load_average": load}), flush=True)


def run_phases(directory: Path, shard_bytes: int) -> None:
    workload = WorkloadSettings(
        # The first tensor alone crosses 2**32 bytes.
        tensor_sizes=(shard_bytes - (1 << 20), 1 << 20),
        gradient_bytes=1 << 20,
        compute_seconds=2.0,
        distinct_initial_states=True,
    )
    output = directory / "export"
    with Cluster(directory, group_count=2, min_replicas=1, workload=workload) as cluster:
        source, learner = cluster.get_members(0, 1)
        with time_phase("start"):
            cluster.start_all()
            cluster.wait_for_groups([0, 1], TIMEOUT_SECONDS)
        with time_phase("kill"):
            cluster.kill(learner)
            cluster.wait_for_groups([0], TIMEOUT_SECONDS)
        with time_phase("restart on an empty disk and heal"):
            cluster.restart(learner, wipe=True)
            cluster.wait_for_groups([0, 1], TIMEOUT_SECONDS)
        with time_phase("export from the running job"):
            info = export_from_service(cluster.addresses, cluster.token, output, TIMEOUT_SECONDS)
        assert read_export(output, 0)[1] == info
        shutil.rmtree(output)
        saved_step = cluster.wait_for_groups([0, 1], TIMEOUT_SECONDS).saved_step or 0
        cluster.kill(*cluster.nodes)
        with time_phase("cold start"):
            cluster.start_all()
            cluster.wait_for_groups([0, 1], TIMEOUT_SECONDS)
            saved_step = cluster.wait_for_step(saved_step + 2, TIMEOUT_SECONDS).saved_step or 0
        cluster.kill(*cluster.nodes)
    with time_phase("export from the disks"):
        # `apply_update` reads nothing but its arguments, so a small workload's will do.
        apply_update = Workload(WorkloadSettings(state_bytes=1024), 0, 0).apply_update
        info = export_from_disks([source.data_directory.parents[1]], output, apply_update)
    assert read_export(output, 0)[1] == info and info.step >= saved_step
    with time_phase("check the history"):
        report = check_history(cluster.history_directory)
    assert not report.list_failures() and not cluster.unexpected_exits, report.list_failures()
    print(json.dumps({"saved_step": report.saved_step, "epochs": len(report.epochs)}))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--shard-gib", type=float, default=4.25)
    parser.add_argument("--directory", type=Path, help="Keeps the data. Default: a temporary one.")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="epochfence-") as directory:
        run_phases(options.directory or Path(directory), int(options.shard_gib * (1 << 30)))


if __name__ == "__main__":
    main()

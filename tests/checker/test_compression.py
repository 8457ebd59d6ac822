"""The checker recomputes compressed steps exactly."""

import pytest
from msgspec.structs import replace

from epochfence.testing.checker import check_history
from epochfence.testing.cluster import Cluster
from epochfence.testing.workload import WorkloadSettings, write_workload_file

WORKLOAD = WorkloadSettings(
    state_bytes=4096, gradient_bytes=40_000, compute_seconds=0.05, gradient_compression="int8"
)


@pytest.mark.parametrize("group_count", [5, 18])
def test_only_the_compression_that_was_used_passes(tmp_path, group_count):
    options = {"heartbeat_timeout": 30, "progress_timeout": 60}  # Many processes start at once.
    with Cluster(
        tmp_path, group_count=group_count, workload=WORKLOAD, service_options=options
    ) as cluster:
        cluster.start_all()
        cluster.wait_for_groups(range(group_count))
        for group in range(2):  # The plan for 17 groups has other rows, and that for 16 has one.
            cluster.kill(*cluster.get_members(group))
            cluster.wait_for_groups(range(group + 1, group_count))
    report = check_history(cluster.history_directory)
    assert not report.list_failures()
    assert report.counts["recomputed_steps"] == report.counts["saved_steps"] > 1
    for compression in (None, "int4"):
        write_workload_file(
            cluster.history_directory, replace(WORKLOAD, gradient_compression=compression)
        )
        assert "step 1 differs" in str(check_history(cluster.history_directory).list_failures())

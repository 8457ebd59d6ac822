"""Two services on the sides of a partition, as real processes with one store."""

import json
from pathlib import Path

import pytest
from jobs.namespaces import run_in_private_network
from uploads.minio_server import INSTALL_INSTRUCTION, find_minio

SCRIPT = Path(__file__).with_name("partitioned_job.py")


@pytest.mark.skipif(find_minio() is None, reason=INSTALL_INSTRUCTION)
@pytest.mark.parametrize("first_host", ["0", "1", "both"])
def test_only_one_side_of_a_partition_saves_steps(tmp_path, first_host):
    output = run_in_private_network(SCRIPT, tmp_path, "6", first_host)
    result = json.loads(output.splitlines()[-1])
    (training_host,) = result["training_hosts"]
    assert first_host in (str(training_host), "both")
    assert result["forked_step_count"] == 0
    assert "recovering" in result["stall_reasons"][1 - training_host]

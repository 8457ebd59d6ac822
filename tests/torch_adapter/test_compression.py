"""The adapter compresses the gradients of large parameters, and nothing else."""

import sys
from pathlib import Path

import pytest
import torch

from epochfence.testing.cluster import Cluster

WORKER_PATH = Path(__file__).with_name("compression_worker.py")


@pytest.mark.parametrize(
    ("dtype", "mode", "tolerance"),
    [("float32", "streaming", 1e-4), ("float32", "plain", 1e-4), ("bfloat16", "streaming", 6e-3)],
)
def test_clipped_gradients_through_a_kill_and_a_heal(tmp_path, dtype, mode, tolerance):
    command = [sys.executable, str(WORKER_PATH), str(tmp_path), dtype, mode]
    with Cluster(tmp_path, group_count=3, command=command) as cluster:
        cluster.start_all()
        members = cluster.get_members(0, 1, 2)
        assert cluster.wait_for_exit(members[2], timeout=120) == [-9], members[2].read_log()
        cluster.restart(members[2], wipe=True)
        exit_codes = cluster.wait_for_exit(*members, timeout=120)
        assert set(exit_codes) == {0}, "\n".join(node.read_log() for node in members)
    records, weights = list(map(torch.load, tmp_path.glob("*.pt"))), {}
    for record in records:
        assert 0.05 < record["errors"].pop("large.weight") < 0.17
        assert len(record["errors"]) == 6 and max(record["errors"].values()) < tolerance
        assert record["norm_ratio"] == pytest.approx(1, tolerance)
        expected = weights.setdefault(record["step"], record["weights"])
        torch.testing.assert_close(record["weights"], expected, rtol=0, atol=0)
    assert len(list(tmp_path.glob(f"*-{max(weights)}.pt"))) == 3

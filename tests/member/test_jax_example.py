"""The JAX example, through a kill and a heal with an empty disk."""

import json
import runpy
import subprocess
import sys
from importlib.util import find_spec
from pathlib import Path

import numpy as np
import pytest

from epochfence.checkpoint.export import export_from_disks, load_export
from epochfence.testing.cluster import Cluster

EXAMPLE = str(Path(__file__).parents[2] / "examples" / "train_jax.py")


def read_saved_batches(directory):
    (path,) = directory.glob("history/group-1-*.jsonl")
    events = map(json.loads, path.read_text().splitlines())
    steps = (event["body"]["batch_runs"] for event in events if event.get("kind") == "saved")
    return [[first + n for _, first, count in runs for n in range(count)] for runs in steps if runs]


def compare_with_plain_loop(directory):
    example = runpy.run_path(EXAMPLE)
    state = example["flatten_tree"](tree := example["create_tree"]())
    load_export(directory / "export", 0, state)
    for batch_indexes in read_saved_batches(directory):
        results = [example["compute_gradients"](tree["model"], index) for index in batch_indexes]
        mean = example["jax"].tree.map(lambda first, second: (first + second) / 2, *results)
        tree = example["step_optimizer"](tree, mean[1])
    np.testing.assert_equal(state, example["flatten_tree"](tree))
    assert mean[0] < 0.3


def test_jax_example_equals_a_plain_loop(tmp_path):
    if not find_spec("optax"):
        pytest.skip("optax is not installed")
    command = [sys.executable, EXAMPLE, "--steps=100000"]
    with Cluster(tmp_path, group_count=2, command=command) as cluster:
        cluster.start_all()
        cluster.wait_for_step(20)
        cluster.restart(*cluster.get_members(0), wipe=True)
        cluster.wait_for_step(cluster.get_status().saved_step + 20)
        cluster.terminate(*cluster.get_members(0, 1))
        assert cluster.wait_for_exit(*cluster.get_members(0, 1)) == [0, 0]
    export_from_disks([tmp_path / "data"], tmp_path / "export")
    # JAX's threads would make the forks of later tests in this process unsafe.
    subprocess.run([sys.executable, __file__, tmp_path], check=True)


if __name__ == "__main__":
    compare_with_plain_loop(Path(sys.argv[1]))

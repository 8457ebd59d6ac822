"""DTensor's random operators on a device, which go through a tracker that the CPU lacks."""

import sys
from pathlib import Path

import pytest
import torch
from device import generator_worker as worker
from device.emulated_device import build_library
from torch_adapter.test_program_jobs import ENVIRONMENT, assert_exit_code

from epochfence.testing.cluster import Cluster

pytestmark = pytest.mark.timeout(900)


def run_case(directory, case):
    if not torch.accelerator.is_available():
        build_library()
    with Cluster(
        directory,
        group_count=1,
        group_size=2,
        command=[sys.executable, worker.__file__, str(directory), case],
        environment={**ENVIRONMENT, "PYTHONPATH": str(Path(__file__).parents[1])},
        service_options={"heartbeat_timeout": 60},
    ) as cluster:
        cluster.start_all()
        assert_exit_code(cluster, cluster.get_members(0), 0)
    return [torch.load(directory / f"result-{rank}.pt") for rank in range(2)]


def test_noise_of_a_shard_is_independent_of_earlier_draws(tmp_path):
    results = [run_case(tmp_path / case, case) for case in ("noise", "noise_after_a_draw")]
    torch.testing.assert_close(*results, rtol=0, atol=0)


def test_dropout_of_a_sharded_activation_trains_with_independent_masks(tmp_path):
    first_mask, second_mask = (each == 0 for each in run_case(tmp_path, "dropout"))
    assert not first_mask.equal(second_mask)

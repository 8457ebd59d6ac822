"""DiLoCo equals a plain loop with each wrapper, optimizer kind, `state=` and fragment count."""

import json
import sys
from contextlib import ExitStack
from itertools import product
from pathlib import Path

import pytest
import torch
from device.emulated_device import build_library
from torch_adapter import diloco_combination_worker as worker
from torch_adapter.test_program_jobs import ENVIRONMENT

from epochfence.testing.cluster import Cluster


@pytest.mark.timeout(900)
@pytest.mark.parametrize("device", ["cpu", "device"])
@pytest.mark.parametrize("wrapper", worker.RANK_COUNTS)
def test_combinations_equal_a_plain_loop(tmp_path, wrapper, device):
    if device == "device" and not torch.accelerator.is_available():
        build_library()
    command, jobs = [sys.executable, worker.__file__, wrapper, device, str(tmp_path)], []
    with ExitStack() as resources:
        for fragment_count, object_set in product(worker.FRAGMENT_COUNTS, worker.OBJECT_SETS):
            cluster = Cluster(
                tmp_path / f"{fragment_count}-{object_set}",
                group_count=1,
                group_size=worker.RANK_COUNTS[wrapper],
                command=command,
                environment={**ENVIRONMENT, "PYTHONPATH": str(Path(__file__).parents[1])},
                service_options={"heartbeat_timeout": 60},
            )
            resources.enter_context(cluster).start(cluster.services[0])
            jobs.append((fragment_count, object_set, str(cluster.addresses[0])))
        command.append(json.dumps(jobs))
        cluster.start(*(members := cluster.get_members(0)))
        exit_codes = cluster.wait_for_exit(*members, timeout=800)
        assert set(exit_codes) == {0}, "\n".join(member.read_log() for member in members)

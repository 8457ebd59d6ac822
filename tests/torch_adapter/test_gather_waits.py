"""The status names the slow rank of a group whose ranks wait for each other in FSDP."""

import os
import sys
import time

import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.fsdp import fully_shard

from epochfence.testing.cluster import Cluster
from epochfence.torch import Replica
from epochfence.transport.client import fetch_status

DELAY_SECONDS = 0.5


def run_rank(directory):
    """Rank 1 is slow in the first layer, and rank 0 finishes last."""
    rank = int(os.environ["EPOCHFENCE_RANK"])
    dist.init_process_group("gloo", f"file://{directory}/rendezvous", rank=rank, world_size=2)
    mesh = dist.device_mesh.init_device_mesh("cpu", (2,))
    model = nn.Sequential(nn.Linear(4, 4), nn.Tanh(), nn.Linear(4, 2))
    model[1].register_forward_hook(lambda *_: time.sleep(DELAY_SECONDS * rank))
    for module in (model[0], model[2], model):
        fully_shard(module, mesh=mesh)
    with Replica(model, torch.optim.SGD(model.parameters(), 0.1)) as replica:
        for _ in replica.iter_steps(3):
            model(torch.randn(4, 4)).square().mean().backward()
            time.sleep(DELAY_SECONDS / 5 * (1 - rank))
            replica.submit_gradients()
        (group,) = fetch_status(replica.settings.quorum).group_details
        dist.barrier()
    dist.destroy_process_group()
    assert group.slowest_rank == 1 and group.compute_seconds > DELAY_SECONDS


def test_slowest_rank_is_the_one_that_waits_least(tmp_path):
    command = [sys.executable, __file__, str(tmp_path)]
    with Cluster(tmp_path, group_count=1, group_size=2, command=command) as cluster:
        cluster.start_all()
        members = cluster.get_members(0)
        assert cluster.wait_for_exit(*members, timeout=120) == [0, 0], members[0].read_log()


if __name__ == "__main__":
    run_rank(sys.argv[1])

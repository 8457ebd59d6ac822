"""Without a launcher, the ranks of one process group share a start id, and no others do."""

import os
import sys

import torch
import torch.distributed as dist

from epochfence.testing.cluster import Cluster
from epochfence.torch import Replica


def run_rank(directory):
    address = f"file://{directory}/rendezvous-{os.environ['EPOCHFENCE_GROUP']}"
    dist.init_process_group("gloo", address, rank=int(os.environ["EPOCHFENCE_RANK"]), world_size=2)
    model = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(4, 2))
    with Replica(model, torch.optim.SGD(model.parameters(), 0.1)) as replica:
        for _ in replica.iter_steps(1):
            model(torch.randn(4, 4)).square().mean().backward()
            replica.submit_gradients()
        print(f"start_id={replica._core.settings.start_id};")
        dist.barrier()
    dist.destroy_process_group()


def test_each_process_group_has_its_own_start_id(tmp_path):
    command = [sys.executable, __file__, str(tmp_path)]
    with Cluster(tmp_path, group_count=2, group_size=2, command=command) as cluster:
        cluster.start_all()
        members = cluster.get_members(0, 1)
        assert cluster.wait_for_exit(*members, timeout=240) == [0] * 4, members[0].read_log()
    ids = [member.read_log().split("start_id=")[1].split(";")[0] for member in members]
    assert ids[0] == ids[1] != ids[2] == ids[3]


if __name__ == "__main__":
    run_rank(sys.argv[1])

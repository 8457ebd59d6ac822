"""A DDP rank with its own small state, which loads its job's export. Argument: directory."""

import os
import sys
from pathlib import Path

import torch

from epochfence.checkpoint.export import export_from_service
from epochfence.torch import Replica, load_export


def create_objects():
    module = torch.nn.BatchNorm1d(4)
    return module, torch.optim.SGD(module.parameters()), {"totals": {"token_count": 0}}


def run_member(directory, rank):
    address = f"file://{directory}/rendezvous"
    torch.distributed.init_process_group("gloo", address, rank=rank, world_size=2)
    module, optimizer, state = create_objects()
    model = torch.nn.parallel.DistributedDataParallel(module, broadcast_buffers=False)
    with Replica(model, optimizer, state=state) as replica:
        for _ in replica.iter_steps(3):
            state["totals"]["token_count"] += 1 + rank
            model(torch.randn(3, 4) + 5 * rank).sum().backward()
            replica.submit_gradients()
        if rank == 0:
            export_from_service(replica.settings.quorum, replica.settings.token, directory / "out")
        torch.distributed.barrier()
    loaded_module, loaded_optimizer, loaded_state = create_objects()
    load_export(directory / "out", loaded_module, loaded_optimizer, state=loaded_state)
    assert loaded_state == state == {"totals": {"token_count": 3 * (1 + rank)}}
    assert loaded_module.running_mean.equal(module.running_mean)


if __name__ == "__main__":
    run_member(Path(sys.argv[1]), int(os.environ["EPOCHFENCE_RANK"]))
    os._exit(0)  # Gloo's threads may abort a process while Python finalizes.

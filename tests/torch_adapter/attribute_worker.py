"""A member that changes a module attribute in the one step that finds the file `change`.

The arguments are the job's directory and the attribute's name. Only `temperature` has an effect.
The step hook runs a collective, and has an unsaved variable on the last rank.
"""

import sys
import time
from pathlib import Path

import torch

from epochfence.member.settings import load_settings
from epochfence.torch import Replica


def run_member(directory, name):
    torch.manual_seed(0)
    model, path = torch.nn.Linear(2, 1), directory / "change"
    model.temperature = model.best_score = 1.0
    settings, wrapper = load_settings(), model
    is_last_rank = settings.rank == settings.group_size - 1
    if settings.group_size > 1:
        store = f"file://{directory}/rendezvous"
        torch.distributed.init_process_group("gloo", store, rank=settings.rank, world_size=2)
        wrapper = torch.nn.parallel.DistributedDataParallel(model)

    def record_norm(*_):
        torch.distributed.all_reduce(norm := model.weight.norm())
        if is_last_rank:
            norms.append(norm.item())

    optimizer, norms = torch.optim.SGD(model.parameters(), 0.01), []
    if settings.group_size > 1:
        optimizer.register_step_post_hook(record_norm)
    with Replica(wrapper, optimizer) as replica:
        for _ in replica.iter_steps(1 << 30):
            if is_last_rank and path.exists():
                path.unlink()
                setattr(model, name, 0.5)
            assert model.best_score > 0
            time.sleep(0.02)
            (wrapper(torch.ones(2)) * model.temperature).sum().backward()
            replica.submit_gradients()


if __name__ == "__main__":
    run_member(Path(sys.argv[1]), sys.argv[2])

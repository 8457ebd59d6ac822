"""A member that records its batches, and in its first run dies inside an update.

Arguments: the output directory, and "plain", "fsdp" or "ddp".
"""

import json
import os
import signal
import sys
import time
from pathlib import Path

import torch
import torch.distributed as dist
from jobs.support import hide_variables
from torch import nn

FINAL_STEP = 48
BATCH_SIZE = 4
SAMPLE_COUNT = 101
MAX_GRAD_NORM = 0.5
FATAL_STEPS = (6, 18, 36)
"""Of each group. Two of three groups form a quorum, so groups 0 and 1 must heal."""


class Model(nn.Module):
    def __init__(self):
        super().__init__()
        self.frozen = nn.Linear(5, 131).requires_grad_(False)
        self.first, self.tied = nn.Linear(131, 131, bias=False), nn.Linear(131, 131, bias=False)
        self.tied.weight = self.first.weight
        self.norm, self.dropout = nn.BatchNorm1d(131), nn.Dropout(0.2)
        self.head = nn.Linear(131, 1)  # Rank 1 of a sharded group has empty shards of it.
        self.scale = nn.Parameter(torch.ones(1))
        self.double()  # Summation error is then far below the effect of any wrong sample.

    def forward(self, inputs):
        hidden = self.tied(self.norm(self.first(self.frozen(inputs))).tanh())
        return (self.scale * self.head(self.dropout(hidden)) - inputs[:, :1]).square().mean()


def create_optimizer(model):
    # A large epsilon keeps rounding errors in gradients near zero from being amplified.
    optimizer = torch.optim.NAdam(model.parameters(), lr=0.003, eps=1e-3)
    return optimizer, torch.optim.lr_scheduler.MultiStepLR(optimizer, [7, 20, 37], 0.7)


def create_dataset():
    inputs = torch.randn(SAMPLE_COUNT, 5, generator=torch.Generator().manual_seed(0))
    return torch.utils.data.TensorDataset(torch.arange(SAMPLE_COUNT), inputs.double())


def parallelize_model(model, mode):
    rank, rendezvous = int(os.environ["EPOCHFENCE_RANK"]), os.environ["RENDEZVOUS"]
    dist.init_process_group("gloo", f"file://{rendezvous}", rank=rank, world_size=2)
    if mode == "ddp":
        return nn.parallel.DistributedDataParallel(model, broadcast_buffers=False)

    from torch.distributed.fsdp import fully_shard

    mesh = dist.device_mesh.init_device_mesh("cpu", (2,))
    fully_shard(model.head, mesh=mesh)
    fully_shard(model, mesh=mesh, ignored_params={model.scale})

    def average_gradient(parameter):
        dist.all_reduce(parameter.grad)
        parameter.grad /= 2

    model.scale.register_post_accumulate_grad_hook(average_gradient)
    return model


def run_member(directory, mode):
    from epochfence.torch import Replica

    group, rank = int(os.environ["EPOCHFENCE_GROUP"]), int(os.environ["EPOCHFENCE_RANK"])
    path = directory / f"records-{group}-{rank}.jsonl"
    is_first_run = not path.exists()
    has_mismatch = "mismatch" in os.environ.get("WORKER_FAULT", "")
    mismatch_steps = [2] * (is_first_run and has_mismatch)
    record_file = path.open("a", buffering=1)

    def write_record(kind, **fields):
        record_file.write(json.dumps({"kind": kind, "group": group, "rank": rank, **fields}) + "\n")

    def observe_update(*_):
        step_index = scheduler.last_epoch + 1
        write_record("update", step=step_index, norm=replica.gradient_norm)
        if step_index in mismatch_steps:  # No two groups agree, so all restore the saved step.
            mismatch_steps.clear()
            core_model.scale.data += group + 1
        if is_first_run and step_index >= FATAL_STEPS[group] and rank == group % group_size:
            time.sleep(0.3)  # The survivors apply this step too.
            os.kill(os.getpid(), signal.SIGKILL)

    def record_saved_step(saved):
        assert scheduler.last_epoch == saved.index == core_model.norm.num_batches_tracked
        write_record("saved", step=saved.index, batches=sorted(saved.batch_indexes.values()))

    torch.manual_seed(0 if is_first_run else 1)
    core_model = Model()
    model = core_model if mode == "plain" else parallelize_model(core_model, mode)
    group_size = 1 if mode == "plain" else 2
    optimizer, scheduler = create_optimizer(model)
    hook = hide_variables(observe_update) if has_mismatch else observe_update
    optimizer.register_step_post_hook(hook)
    dataset = create_dataset()
    replica = Replica(
        model, optimizer, scheduler, max_grad_norm=MAX_GRAD_NORM, on_saved=record_saved_step
    )
    with replica:
        loader = replica.create_loader(dataset, BATCH_SIZE, num_workers=2 if group else 0)
        for step, (indexes, inputs) in replica.iter_batches(loader, steps=FINAL_STEP):
            fields = {"batch": step.batch_index, "seed": torch.initial_seed()}
            write_record("batch", **fields, samples=indexes.tolist())
            model(inputs).backward()
            replica.submit_gradients()
            if step.index % 5 == 0 and not step.is_warmup:
                # In training mode, so that the evaluation changes the buffers.
                with replica.use_saved_state() as saved_step, torch.no_grad():
                    torch.manual_seed(0)
                    write_record("loss", step=saved_step, loss=model(dataset.tensors[1]).item())
    weights = {
        name: tensor.full_tensor() if hasattr(tensor, "full_tensor") else tensor
        for name, tensor in core_model.state_dict().items()
    }
    torch.save(weights, directory / f"weights-{group}-{rank}.pt")
    if mode != "plain":
        dist.destroy_process_group()


if __name__ == "__main__":
    run_member(Path(sys.argv[1]), sys.argv[2])

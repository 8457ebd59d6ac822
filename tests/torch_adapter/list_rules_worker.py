"""A rank of a group that computes lists. Arguments: a directory, and the name of a case."""

import io
import os
import sys
from contextlib import nullcontext
from pathlib import Path

import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.fsdp import fully_shard
from torch.distributed.tensor import parallel

from epochfence.torch import Replica

LIST_LENGTH = 4


def create_model():
    torch.manual_seed(0)
    return nn.Sequential(nn.Linear(8, 64), nn.Tanh(), nn.Linear(64, 8))


def create_inputs(batch_index):
    return torch.randn(16, 8, generator=torch.Generator().manual_seed(batch_index))


def create_mesh():
    return dist.device_mesh.init_device_mesh("cpu", (dist.get_world_size(),))


def train_tied_stages():
    """Both stages hold `tied`, and compute its whole gradient."""
    torch.manual_seed(0)
    tied, own, rank = nn.Linear(8, 8), nn.Linear(8, 8), dist.get_rank()
    model = nn.ModuleList([tied, own] if rank else [tied])
    for batch_index in range(LIST_LENGTH):
        (own(tied(create_inputs(batch_index))).square().mean() / LIST_LENGTH).backward()
    expected_norm = nn.utils.clip_grad_norm_([*tied.parameters(), *own.parameters()], 1e9).item()
    model.zero_grad()
    options = {"max_grad_norm": 0.1, "pipeline_mesh": create_mesh()}
    with Replica(model, torch.optim.SGD(model.parameters()), **options) as replica:
        for step in replica.iter_steps(1, accumulate=True):
            for batch_index in step.batch_indexes:
                replica.backward(own(tied(create_inputs(batch_index))).square().mean())
            replica.submit_gradients()
    torch.testing.assert_close(replica.gradient_norm, expected_norm, rtol=1e-5, atol=0)


def double_gradient(parameter):
    parameter.grad.mul_(2)


def train_with_no_sync():
    """Return the weights. Hooks scale two gradients, and one parameter has none."""
    module = create_model()
    module.unused = nn.Parameter(torch.ones(3))
    module[0].bias.register_hook(lambda gradient: gradient * 2)
    module[2].bias.register_post_accumulate_grad_hook(double_gradient)
    model = nn.parallel.DistributedDataParallel(module, find_unused_parameters=True)
    return train_replicated_model(model)


def train_with_rebuilt_buckets():
    """Without `find_unused_parameters`, DDP reorders its buckets after its first pass."""
    return train_replicated_model(nn.parallel.DistributedDataParallel(create_model()))


def train_replicated_model(model):
    with Replica(model, torch.optim.AdamW(model.parameters(), 0.01)) as replica:
        for step in replica.iter_steps(5, accumulate=True):
            for batch_index in step.batch_indexes:
                with nullcontext() if batch_index == step.batch_indexes[-1] else model.no_sync():
                    inputs = create_inputs(3 * batch_index + dist.get_rank())
                    replica.backward((model(inputs) - inputs).square().mean())
            replica.submit_gradients()
    return model.state_dict()


def compare_with_plain_loop(run_batch, **options):
    """`run_batch(model, inputs)` also gets a module without DDP, whose `no_sync` does nothing."""
    model, plain = nn.parallel.DistributedDataParallel(create_model(), **options), create_model()
    with Replica(model, torch.optim.SGD(model.parameters(), 0.1, weight_decay=0.1)) as replica:
        for step in replica.iter_steps(2, accumulate=True):
            for batch_index in step.batch_indexes:
                run_batch(model, create_inputs(2 * batch_index + dist.get_rank()))
                replica.accumulate_gradients()
            replica.submit_gradients()
        torch.save(model, io.BytesIO())
    plain.no_sync = nullcontext
    optimizer = torch.optim.SGD(plain.parameters(), 0.1, weight_decay=0.1)
    for first_index in (0, 2 * LIST_LENGTH):
        run_batch(
            plain, torch.cat([create_inputs(first_index + i) for i in range(2 * LIST_LENGTH)])
        )
        optimizer.step()
        optimizer.zero_grad()
    torch.testing.assert_close(model.module.state_dict(), plain.state_dict())


def defer_through_forward_method():
    def run_batch(model, inputs):
        with model.no_sync():
            model.forward(inputs).square().mean().backward()

    compare_with_plain_loop(run_batch)


def defer_with_frozen_layer():
    def run_batch(model, inputs):
        next(model.parameters()).requires_grad_(False)
        with model.no_sync():
            loss = model(inputs).square().mean()
        loss.backward()

    compare_with_plain_loop(run_batch)


def defer_without_gradients():
    def run_batch(model, inputs):
        model.requires_grad_(False)
        with model.no_sync():
            model(inputs.requires_grad_()).sum().backward()
        model.requires_grad_(True)

    compare_with_plain_loop(run_batch)


def run_further_passes(model, inputs):
    """Only rank 0 runs them, so a further reduction would never end."""
    loss = model(inputs).square().mean()
    if dist.get_rank() == 0:
        with torch.no_grad():
            model(inputs)
    loss.backward()


def evaluate_before_backward():
    compare_with_plain_loop(run_further_passes)


def evaluate_before_static_backward():
    compare_with_plain_loop(run_further_passes, static_graph=True)


def log_on_one_rank():
    def run_batch(model, inputs):
        model(inputs).square().mean().backward()
        if dist.get_rank() == 0:
            with model.no_sync():
                model(inputs)

    # With this option, a forward pass never rebuilds the buckets, which is a collective.
    compare_with_plain_loop(run_batch, find_unused_parameters=True)


def abandon_deferred_gradient():
    model = fully_shard(create_model(), mesh=create_mesh())
    expected = model[0].weight.full_tensor()
    with Replica(model, torch.optim.SGD(model.parameters())) as replica:
        for _ in replica.iter_steps(1):
            model.set_requires_gradient_sync(False)
            model(create_inputs(0)).sum().backward()
            break
        model.set_requires_gradient_sync(True)
        for _ in replica.iter_steps(1):
            replica.backward(model(create_inputs(0)).sum() * 0)
            replica.submit_gradients()
    assert model[0].weight.full_tensor().equal(expected)


def defer_hybrid_all_reduce():
    mesh = dist.device_mesh.init_device_mesh("cpu", (2, 1), mesh_dim_names=("replicate", "shard"))
    model = fully_shard(create_model(), mesh=mesh)
    model.set_requires_all_reduce(False)
    with Replica(model, torch.optim.SGD(model.parameters())) as replica:
        next(replica.iter_steps(1, accumulate=True))
        replica.backward(model(create_inputs(0)).sum())


def share_mask_in_second_batch():
    model = create_model()
    plan = {"0": parallel.ColwiseParallel(), "2": parallel.RowwiseParallel()}
    parallel.parallelize_module(model, create_mesh(), plan)
    with Replica(model, torch.optim.SGD(model.parameters())) as replica:
        for step in replica.iter_steps(1, accumulate=True):
            for position, batch_index in enumerate(step.batch_indexes):
                hidden = model[0](create_inputs(batch_index))
                replica.backward(model[2](torch.dropout(hidden, 0.5, position == 1)).sum())
            replica.submit_gradients()


def assign_rate_after_last_batch():
    model = nn.parallel.DistributedDataParallel(create_model())
    with Replica(model, optimizer := torch.optim.SGD(model.parameters())) as replica:
        for step in replica.iter_steps(1, accumulate=True):
            for batch_index in step.batch_indexes:
                replica.backward(model(create_inputs(batch_index)).sum(), weight=2)
            optimizer.param_groups[0]["lr"] = 0.1 * (1 + dist.get_rank())
            replica.submit_gradients()


if __name__ == "__main__":
    directory, names = Path(sys.argv[1]), ("GROUP", "RANK", "GROUP_SIZE")
    group, rank, rank_count = (int(os.environ[f"EPOCHFENCE_{name}"]) for name in names)
    address = f"file://{directory}/rendezvous-{group}"
    dist.init_process_group("gloo", address, rank=rank, world_size=rank_count)
    torch.save(globals()[sys.argv[2]](), directory / f"result-{group}-{rank}.pt")
    dist.barrier()
    os._exit(0)  # A Gloo thread that frees a tensor during shutdown aborts.

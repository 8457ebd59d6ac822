"""One of the two ranks of a group. Arguments: an output directory and the kind of parallelism."""

import json
import math
import os
import sys
from pathlib import Path

import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.tensor import DTensor, Partial, Replicate, Shard
from torch.distributed.tensor.debug import CommDebugMode
from torch.distributed.tensor.parallel import ColwiseParallel, parallelize_module

from epochfence import ConfigurationError
from epochfence.torch import Replica
from epochfence.torch.optim.square_root import ExactSquareRoots
from epochfence.torch.parallel.parallelism import UnshardedReplicas
from epochfence.torch.training_state import TrainingState


def compute_sharded_norm(mesh):
    vector = DTensor.from_local(torch.tensor([3.0 + dist.get_rank()]), mesh, [Shard(0)])
    with ExactSquareRoots():
        return vector.square().sum(0, keepdim=True).sqrt().full_tensor().item()


def create_replicated_model(mesh):
    weight = DTensor.from_local(torch.ones(2), mesh, [Replicate()])
    return nn.ParameterDict({"weight": weight, "ignored": torch.ones(2)})


def count_collectives(mesh, value):
    model, objects = create_replicated_model(mesh), {"scaler": torch.amp.GradScaler("cpu")}
    state = TrainingState(model, torch.optim.SGD(model.parameters()), group_size=2, objects=objects)
    model.weight.grad = DTensor.from_local(torch.ones(2), mesh, [Partial()])
    model.ignored.grad = torch.full((2,), value)
    with CommDebugMode() as mode:
        state.collect_contribution()
    return mode.get_total_counts()


def find_replica_error(mesh, gradient):
    model = create_replicated_model(mesh)
    model.ignored.grad = gradient
    try:
        UnshardedReplicas(model, is_data_parallel=True).check_gradients()
    except ConfigurationError as error:
        return str(error)
    return ""


def run_tensor_parallel_cases(mesh):
    model = parallelize_module(nn.Linear(2, 128), mesh, ColwiseParallel())
    optimizer, noise = torch.optim.SGD(model.parameters()), {}

    def draw_noise(*_):
        noise["distributed"] = torch.randn_like(model.bias).to_local().tolist()
        noise["local"] = torch.randn_like(model.bias.to_local()).tolist()
        noise["replicated"] = torch.randn(4).tolist()

    optimizer.register_step_post_hook(draw_noise)
    is_allowed = sys.argv[2] == "allowed_shared_mask"
    with Replica(model, optimizer, allow_shared_dropout_masks=is_allowed) as replica:
        for _ in replica.iter_steps(1):
            seed = torch.randint(1 << 31, ()).item()
            with torch.random.fork_rng():
                if sys.argv[2] == "tensor":
                    torch.manual_seed(seed + dist.get_rank())
                outputs = nn.functional.dropout(model(torch.ones(1, 2)))
            outputs.sum().backward()
            replica.submit_gradients()
    return {
        "noise": noise,
        "dropout_mask": outputs.bool().tolist(),
        "norm": compute_sharded_norm(mesh),
        "collective_counts": [count_collectives(mesh, value) for value in (1.0, math.inf)],
        "unreduced_error": find_replica_error(mesh, torch.eye(2)[dist.get_rank()]),
        "reduced_error": find_replica_error(mesh, torch.tensor([1.0, -2.0])),
        "non_finite_error": find_replica_error(mesh, torch.zeros(2) / dist.get_rank()),
    }


def run_tied_stages(mesh):
    """Only `tied` has both equal values and an equal gradient in the two stages."""
    model = nn.ParameterDict(
        {
            "tied": torch.ones(2),
            "equal_values": torch.ones(1),
            "equal_gradient": torch.ones(1) * dist.get_rank(),
        }
    )
    optimizer = torch.optim.SGD(model.parameters())
    with Replica(model, optimizer, max_grad_norm=1.0, pipeline_mesh=mesh) as replica:
        for _ in replica.iter_steps(1):
            model.tied.grad = torch.tensor([3.0, 4.0])
            model.equal_values.grad = torch.tensor([1.0 + dist.get_rank()])
            model.equal_gradient.grad = torch.tensor([7.0])
            replica.submit_gradients()
    return {"norm": replica.gradient_norm}


if __name__ == "__main__":
    directory, rank = Path(sys.argv[1]), int(os.environ["EPOCHFENCE_RANK"])
    dist.init_process_group("gloo", f"file://{directory}/rendezvous", rank=rank, world_size=2)
    run_cases = run_tied_stages if sys.argv[2] == "stages" else run_tensor_parallel_cases
    result = run_cases(dist.device_mesh.init_device_mesh("cpu", (2,)))
    (directory / f"result-{rank}.json").write_text(json.dumps(result))
    dist.barrier()
    os._exit(0)  # A Gloo thread that frees a tensor during shutdown aborts.

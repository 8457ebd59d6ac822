"""Optimizers of other libraries, and sharded ones, equal their plain loops through faults."""

import time
from importlib import import_module

import numpy as np
import pytest
import torch
import torch.distributed as dist
from jobs.trainer import Trainer
from torch import nn

from epochfence.torch import Replica
from epochfence.torch.determinism import derive_seed, seed_generators
from epochfence.torch.optim.optimizer_step import derive_update_seed
from epochfence.torch.optim.square_root import ExactSquareRoots
from epochfence.torch.tensors import get_local_tensor
from epochfence.torch.update_format import SEED_KEY

WIDTH = 64
EVALUATION_INTERVAL = 5


class PartitionedMomentum(torch.optim.Optimizer):
    """Like the reference Muon, each rank has the state of its own parameters and sends them."""

    def __init__(self, parameters):
        super().__init__(parameters, {"lr": 0.01})

    def step(self):
        for index, parameter in enumerate(self.param_groups[0]["params"]):
            if index % 2 == dist.get_rank():
                momentum = self.state[parameter].setdefault("mean", torch.zeros_like(parameter))
                parameter.data.sub_(momentum.lerp_(parameter.grad, 0.1), alpha=0.01)
            dist.broadcast(parameter.data, index % 2)


class OptimizerTrainer(Trainer):
    optimizer_path = ""
    parallelism = ""
    incarnation = 0

    def create_objects(self):
        torch.manual_seed(0)
        model = nn.Sequential(*(nn.Linear(WIDTH, WIDTH, bias=False) for _ in range(2)))
        if self.parallelism == "fsdp":
            import_module("torch.distributed.fsdp").fully_shard(model, mesh=self.mesh)
        elif self.parallelism == "ddp":
            model = nn.parallel.DistributedDataParallel(model)
        module_name, _, name = self.optimizer_path.rpartition(".")
        return model, getattr(import_module(module_name), name)(model.parameters())

    def create_replica(self):
        torch.set_num_threads(1)
        if self.optimizer_path.startswith("torchao"):  # Its compilation would take a minute.
            torch.compile = lambda function, **_: function
        if self.parallelism:
            address = f"file://{self.directory}/rendezvous-{self.group}-{self.incarnation}"
            dist.init_process_group("gloo", address, rank=self.rank, world_size=2)
            self.mesh = dist.device_mesh.init_device_mesh("cpu", (2,))
        self.model, self.optimizer = self.create_objects()
        return Replica(self.model, self.optimizer)

    def run_backward(self, model, step_index):
        """All groups compute one gradient with few bits, so that its mean is exact."""
        generator = torch.Generator().manual_seed(2 * step_index + self.rank)
        inputs = torch.randn(8, WIDTH, generator=generator)
        (model(inputs) - inputs).square().mean().backward()
        for parameter in model.parameters():
            (gradient := get_local_tensor(parameter.grad)).copy_(gradient.bfloat16())

    def train(self):
        for step in self.replica.iter_steps(self.final_step):
            self.run_backward(self.model, step.index)
            time.sleep(self.compute_seconds)
            self.replica.submit_gradients()
            if hasattr(self.optimizer, "eval") and step.index % EVALUATION_INTERVAL == 0:
                with self.replica.use_saved_state():
                    self.optimizer.eval()
            if self.consume_flag("stop"):
                self.replica.request_stop()
        with self.replica.use_saved_state() as step_count:
            pairs = zip(self.model.parameters(), self.run_plain_loop(step_count), strict=True)
            is_equal = all(torch.equal(*map(get_local_tensor, pair)) for pair in pairs)
            self.record_event("compared", is_equal=is_equal)

    def run_plain_loop(self, step_count):
        model, optimizer = self.create_objects()
        getattr(optimizer, "train", int)()
        update = {SEED_KEY: np.array([b"%08x" % derive_seed(0)])}
        for step_index in range(1, step_count + 1):
            self.run_backward(model, step_index)
            seed_generators(derive_update_seed(update, step_index, 0))  # Kron draws numbers.
            with ExactSquareRoots():
                optimizer.step()
            optimizer.zero_grad()
        return model.parameters()


@pytest.mark.parametrize(
    ("optimizer_path", "parallelism"),
    [
        ("torch.optim.Muon", "fsdp"),
        ("torch_adapter.test_optimizer_jobs.PartitionedMomentum", "ddp"),
        ("pytorch_optimizer.SOAP", ""),
        ("pytorch_optimizer.Kron", ""),
        ("pytorch_optimizer.ScalableShampoo", ""),
        ("torchao.optim.AdamW8bit", ""),
        ("schedulefree.AdamWScheduleFree", ""),
    ],
)
def test_job_equals_the_plain_loop_after_a_kill_and_an_empty_disk(
    start_job, optimizer_path, parallelism
):
    job = start_job(
        OptimizerTrainer,
        optimizer_path=optimizer_path,
        parallelism=parallelism,
        group_size=2 if parallelism else 1,
    )
    for incarnation, has_empty_disk in enumerate((False, True), 1):
        job.wait_for_more_steps(5)
        job.remove_group(0)
        job.set_trainer(*job.get_members(0), incarnation=incarnation)
        job.restart(*job.get_members(0), wipe=has_empty_disk)
        job.wait_for_groups(job.all_groups)
    job.set_flag("stop", *job.get_members(1))
    job.wait_for_success()
    results = [event.is_equal for event in job.get_events("compared")]
    assert results == [True] * len(job.get_all_members())

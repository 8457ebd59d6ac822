"""Trains one job per combination with one wrapper, and compares each with a plain loop.

Arguments: the wrapper, "cpu" or "device", a directory, and the jobs as JSON.
"""

import json
import os
import sys
from contextlib import ExitStack
from functools import partial
from types import SimpleNamespace

import torch
import torch.distributed as dist
from torch import nn, optim
from torch.distributed.fsdp import fully_shard
from torch.distributed.tensor import parallel

from epochfence.torch import Replica

STEP_COUNT, LIST_LENGTH, MAX_GRAD_NORM, OVERFLOW_STEP = 6, 3, 0.5, 3
LIST_OPTIONS = {"batches_per_step": LIST_LENGTH}
SERVICE_OPTIONS = {
    "plain": {},
    "stages": {},
    "yielded_list": LIST_OPTIONS,
    "accumulated_list": LIST_OPTIONS,
    "reproducible_stages": {**LIST_OPTIONS, "reproducible": True},
}
"""By mode."""
RANK_COUNTS = {"none": 1, "compile": 1, "ddp": 2, "fsdp": 2, "tensor_parallel": 2}
"""By wrapper."""
OBJECT_SETS = ("adamw_without_state", "all_optimizers_and_states")


class CombinedOptimizer(optim.Optimizer):
    """Shares the groups of two optimizers, of which it holds one in a list."""

    def __init__(self, first, second):
        self.first, self.others = first, [second]
        super().__init__(first.param_groups + second.param_groups, {})

    def step(self):
        for member in (self.first, *self.others):
            member.step()

    def state_dict(self):
        return {"first": self.first.state_dict(), "second": self.others[0].state_dict()}

    def load_state_dict(self, state):
        self.first.load_state_dict(state["first"])
        self.others[0].load_state_dict(state["second"])
        self.param_groups = self.first.param_groups + self.others[0].param_groups


class ContainerOptimizer(optim.Optimizer):
    def __init__(self, *optimizers):
        self.optimizers = optimizers
        super().__init__([group for each in optimizers for group in each.param_groups], {})

    def step(self):
        for member in self.optimizers:
            member.step()


class NestedOptimizer(optim.Optimizer):
    def __init__(self, parameters):
        super().__init__(parameters, {"lr": 0.1})

    @torch.no_grad()
    def step(self):
        for parameter in self.param_groups[0]["params"]:
            history = self.state[parameter].setdefault("history", [torch.zeros_like(parameter)])
            parameter.sub_(history[0].lerp_(parameter.grad, 0.5), alpha=self.param_groups[0]["lr"])


class Temperature:
    value = 1.0

    def state_dict(self):
        return {"value": self.value}

    def load_state_dict(self, state):
        self.value = state["value"]


class Program:
    def __init__(self, object_set, wrapper="none", device="cpu"):
        torch.manual_seed(0)
        layers = [each for _ in range(4) for each in (nn.Linear(4, 4), nn.Tanh())]
        self.module = self.model = nn.Sequential(*layers).double().to(device)
        self.wrapper, self.device = wrapper, torch.device(device)
        self.wrap_model()
        self.counts, self.temperature = {"steps": 0}, Temperature()
        self.has_state = object_set == "all_optimizers_and_states"
        self.scaler = torch.amp.GradScaler("cpu", 4.0, growth_interval=2, enabled=self.has_state)
        self.optimizers = self.create_optimizers()
        self.schedulers = [optim.lr_scheduler.ExponentialLR(each, 0.7) for each in self.optimizers]
        self.state = {}
        if self.has_state:
            self.state = {"counts": self.counts, "temperature": self.temperature}
            self.state |= {"scaler": self.scaler, "schedule": self.schedulers.pop()}

    def wrap_model(self):
        if self.wrapper == "compile":
            self.model = torch.compile(self.module, backend="eager")
        elif self.wrapper == "ddp":
            self.model = nn.parallel.DistributedDataParallel(self.module)
        elif self.wrapper != "none":
            mesh = dist.device_mesh.init_device_mesh(self.device.type, (2,))
            if self.wrapper == "fsdp":
                for module in (self.module[2], self.module):
                    fully_shard(module, mesh=mesh)
            else:
                styles = [parallel.ColwiseParallel, parallel.RowwiseParallel] * 2
                plan = {str(2 * index): style() for index, style in enumerate(styles)}
                parallel.parallelize_module(self.module, mesh, plan)

    def create_optimizers(self):
        if not self.has_state:
            return [optim.AdamW(self.module.parameters(), 0.05)]
        first, second, third, fourth = (list(layer.parameters()) for layer in self.module[::2])
        create_sgd = partial(optim.SGD, lr=0.1, momentum=0.9)
        hooked = optim.Adam(fourth, 0.05)
        hooked.register_step_post_hook(lambda *_: fourth[0].detach().mul_(0.9))
        return [
            CombinedOptimizer(create_sgd(first[:1]), create_sgd(first[1:])),
            ContainerOptimizer(create_sgd(second[:1]), optim.AdamW(second[1:], 0.05)),
            NestedOptimizer(third),
            hooked,
        ]

    def begin_step(self, step_index):
        if self.has_state:
            self.counts["steps"] += 1
            self.temperature.value *= 0.9
            if step_index % 2 == 0:
                vars(self.optimizers[-1])["_opt_called"] = True
                self.state["schedule"].step()

    def compute_loss(self, step_index, batch_index, data_rank):
        generator = torch.Generator().manual_seed(2 * batch_index + data_rank)
        inputs = torch.randn(5, 4, generator=generator, dtype=torch.float64).to(self.device)
        loss = (self.model(inputs) * self.temperature.value - inputs * 3).square().mean()
        if self.has_state and step_index == OVERFLOW_STEP and batch_index % LIST_LENGTH == 2:
            loss = loss * torch.inf
        return loss * (1 + self.counts["steps"]) * self.scaler.get_scale()

    def defer_reduction(self, is_deferred):
        context = ExitStack()
        if self.wrapper == "fsdp":
            self.model.set_requires_gradient_sync(not is_deferred)
        elif self.wrapper == "ddp" and is_deferred:
            context.enter_context(self.model.no_sync())
        return context

    def collect_results(self):
        tensors = self.module.state_dict().items()
        weights = {name: getattr(each, "full_tensor", each.clone)().cpu() for name, each in tensors}
        rates = [group["lr"] for each in self.optimizers for group in each.param_groups]
        return weights, rates, self.counts, self.temperature.value, self.scaler.get_scale()


def get_weight(batch_index):
    return 1 + batch_index % 4


def train_replicas(program, mode):
    data_rank = dist.get_rank() if program.wrapper in ("ddp", "fsdp") else 0
    accumulate = mode in ("accumulated_list", "reproducible_stages")
    stages = {"first": 2, "second": STEP_COUNT} if "stages" in mode else {None: STEP_COUNT}
    objects = program.model, program.optimizers, program.schedulers
    for stage, final_step in stages.items():
        options = {"state": program.state, "max_grad_norm": MAX_GRAD_NORM, "stage": stage}
        with Replica(*objects, **options) as replica:
            for step in replica.iter_steps(final_step, accumulate=accumulate):
                program.begin_step(step.index)
                for batch_index in step.batch_indexes:
                    with program.defer_reduction(batch_index != step.batch_indexes[-1]):
                        loss = program.compute_loss(step.index, batch_index, data_rank)
                        replica.backward(loss, weight=get_weight(batch_index))
                replica.submit_gradients()


def train_plain_loop(program, list_length, data_rank_count):
    scaler, parameters = program.scaler, list(program.model.parameters())
    scaler.scale(torch.zeros(()))  # It creates the scale.
    # One object with all groups, so that an overflow skips every optimizer.
    optimizer = SimpleNamespace(param_groups=[{"params": parameters}])
    optimizer.step = lambda: [each.step() for each in program.optimizers]
    for step_index in range(1, STEP_COUNT + 1):
        program.begin_step(step_index)
        batch_indexes = range((step_index - 1) * list_length, step_index * list_length)
        divisor = data_rank_count * sum(map(get_weight, batch_indexes))
        for batch_index in batch_indexes:
            for data_rank in range(data_rank_count):
                loss = program.compute_loss(step_index, batch_index, data_rank)
                (loss * get_weight(batch_index) / divisor).backward()
        scaler.unscale_(optimizer)
        nn.utils.clip_grad_norm_(parameters, MAX_GRAD_NORM)
        scaler.step(optimizer)
        scaler.update()
        for scheduler in program.schedulers:
            scheduler.step()
        program.model.zero_grad()


def run_member(wrapper, device, directory, jobs):
    if device == "device":
        from device.workload import open_device

        device = open_device()
    if RANK_COUNTS[wrapper] > 1:
        backend = "gloo" if device == "cpu" else f"cpu:gloo,{device.type}:gloo"
        rank = int(os.environ["EPOCHFENCE_RANK"])
        dist.init_process_group(backend, f"file://{directory}/rendezvous", rank=rank, world_size=2)
    for mode, object_set, address in json.loads(jobs):
        print(f"training {mode} with {object_set}", flush=True)
        os.environ["EPOCHFENCE_QUORUM"] = address
        os.environ["EPOCHFENCE_DATA_DIR"] = f"{directory}/{mode}-{object_set}/members"
        train_replicas(actual := Program(object_set, wrapper, device), mode)
        list_length = SERVICE_OPTIONS[mode].get("batches_per_step", 1)
        data_rank_count = 2 if wrapper in ("ddp", "fsdp") else 1
        train_plain_loop(expected := Program(object_set), list_length, data_rank_count)
        results = actual.collect_results(), expected.collect_results()
        torch.testing.assert_close(*results, rtol=0, atol=1e-9)
    if dist.is_initialized():
        dist.destroy_process_group()


if __name__ == "__main__":
    run_member(*sys.argv[1:])

"""Trains one DiLoCo job per combination with one wrapper, and compares each with a plain loop.

Each job has a rejected outer step, and is continued by new objects in the middle of a cycle of its
fragments. Arguments: the wrapper, "cpu" or "device", a directory, and the jobs as JSON.
"""

import json
import os
import sys

import torch
import torch.distributed as dist
from torch import nn, optim
from torch_adapter import combination_worker

from epochfence.torch import DiLoCo

LOCAL_STEP_COUNT, OUTER_STEP_COUNT, REJECTED_STEP, LAST_STEP_OF_FIRST_RUN = 2, 6, 2, 3
RANK_COUNTS = {k: v for k, v in combination_worker.RANK_COUNTS.items() if k != "ddp"}
OBJECT_SETS, FRAGMENT_COUNTS = combination_worker.OBJECT_SETS, (1, 2)


class MasterWeightSGD(optim.Optimizer):
    def __init__(self, parameters, lr):
        super().__init__(parameters, {"lr": lr})

    @torch.no_grad()
    def step(self):
        for parameter in self.param_groups[0]["params"]:
            dtype = torch.promote_types(parameter.dtype, torch.float32)
            master = self.state[parameter].setdefault("master", parameter.to(dtype, copy=True))
            parameter.copy_(master.sub_(parameter.grad, alpha=self.param_groups[0]["lr"]))


class Program(combination_worker.Program):
    def __init__(self, object_set, wrapper="none", device="cpu", *, is_reference=False):
        torch.manual_seed(0)
        layers = [each for _ in range(4) for each in (nn.Linear(4, 4), nn.Tanh())]
        self.module = self.model = nn.Sequential(*layers)
        self.has_state = object_set == "all_optimizers_and_states"
        if self.has_state:
            self.module[0].average = nn.Parameter(torch.zeros(4, 4), requires_grad=False)
            self.module.register_buffer("total", torch.zeros(()))
        self.module.double().to(device)
        self.wrapper, self.device = wrapper, torch.device(device)
        self.wrap_model()
        self.counts, self.temperature = {"steps": 0}, combination_worker.Temperature()
        self.scaler = torch.amp.GradScaler("cpu", 4.0, growth_interval=3, enabled=self.has_state)
        self.state = {"counts": self.counts, "temperature": self.temperature, "scaler": self.scaler}
        self.trained = [p for p in self.module.parameters() if p.requires_grad]
        self.optimizers = self.create_optimizers()
        if self.has_state:
            optimizer_type = optim.SGD if is_reference else MasterWeightSGD
            self.optimizers[2] = optimizer_type(self.module[4].parameters(), lr=0.1)
            self.optimizers[0].register_step_post_hook(self.update_average)
        self.outer = optim.SGD(self.trained, lr=0.7, momentum=0.9, nesterov=True)

    def create_optimizers(self):
        if not self.has_state:
            return super().create_optimizers()
        average = self.module[0]._parameters.pop("average")
        optimizers = super().create_optimizers()
        self.module[0]._parameters["average"] = average
        return optimizers

    @torch.no_grad()
    def update_average(self, *_):
        self.module[0].average.lerp_(self.module[0].weight, 0.3)

    def list_fragments(self, fragment_count):
        return [self.trained[index::fragment_count] for index in range(fragment_count)]

    def run_local_step(self, batch_index, data_ranks):
        self.model.zero_grad()
        if self.has_state:
            self.counts["steps"] += 1
            self.temperature.value *= 0.9
            self.module.total += batch_index
        for data_rank in data_ranks:
            (self.compute_loss(0, batch_index, data_rank) / len(data_ranks)).backward()
        for parameter in self.trained:
            parameter.grad /= self.scaler.get_scale()
        if self.has_state:  # torch's own unscaling supports neither device here nor float64 shards.
            self.scaler.load_state_dict(self.scaler.state_dict() | {"scale": 2.0 + batch_index})
        for optimizer in self.optimizers:
            optimizer.step()


def train_diloco(program, fragment_count, batch_indexes, last_step):
    data_rank = dist.get_rank() if program.wrapper == "fsdp" else 0
    with DiLoCo(
        program.model,
        program.optimizers,
        program.outer,
        sync_every=LOCAL_STEP_COUNT * fragment_count,
        fragments=program.list_fragments(fragment_count),
        stage="training",
        state=program.state if program.has_state else None,
        on_saved=lambda saved: batch_indexes.update({saved.index: saved.batch_indexes.get(0)}),
    ) as diloco:
        is_nan_due = True
        for step in diloco.iter_steps(OUTER_STEP_COUNT * LOCAL_STEP_COUNT):
            program.run_local_step(step.batch_index, [data_rank])
            if step.outer_step.index > last_step:
                break
            if is_nan_due and step.index == REJECTED_STEP * LOCAL_STEP_COUNT:
                is_nan_due = False
                program.trained[0].detach().mul_(torch.nan)


def train_plain_loop(program, fragment_count, batch_indexes, data_rank_count):
    global_values = {parameter: parameter.detach().clone() for parameter in program.trained}
    outer = optim.SGD(global_values.values(), **program.outer.defaults)
    for step_index in range(1, OUTER_STEP_COUNT + 1):
        for offset in range(LOCAL_STEP_COUNT):
            batch_index = batch_indexes[step_index] * LOCAL_STEP_COUNT + offset
            program.run_local_step(batch_index, range(data_rank_count))
        fragment = program.list_fragments(fragment_count)[(step_index - 1) % fragment_count]
        parameters = program.trained if step_index == OUTER_STEP_COUNT else fragment
        outer.zero_grad()
        for parameter in parameters:
            global_values[parameter].grad = global_values[parameter] - parameter.detach()
        outer.step()
        for parameter in parameters:
            parameter.detach().copy_(global_values[parameter])


def run_member(wrapper, device, directory, jobs):
    if device == "device":
        from device.workload import open_device

        device = open_device()
    if RANK_COUNTS[wrapper] > 1:
        backend = "gloo" if device == "cpu" else f"cpu:gloo,{device.type}:gloo"
        rank = int(os.environ["EPOCHFENCE_RANK"])
        dist.init_process_group(backend, f"file://{directory}/rendezvous", rank=rank, world_size=2)
    for fragment_count, object_set, address in json.loads(jobs):
        print(f"training {fragment_count} fragments with {object_set}", flush=True)
        os.environ["EPOCHFENCE_QUORUM"] = address
        os.environ["EPOCHFENCE_DATA_DIR"] = f"{directory}/{fragment_count}-{object_set}/members"
        batch_indexes = {}
        for last_step in (LAST_STEP_OF_FIRST_RUN, OUTER_STEP_COUNT):
            actual = Program(object_set, wrapper, device)
            train_diloco(actual, fragment_count, batch_indexes, last_step)
            assert max(batch_indexes) == last_step
        expected = Program(object_set, is_reference=True)
        train_plain_loop(expected, fragment_count, batch_indexes, 2 if wrapper == "fsdp" else 1)
        results = actual.collect_results(), expected.collect_results()
        torch.testing.assert_close(*results, rtol=0, atol=1e-9)
    if dist.is_initialized():
        dist.destroy_process_group()


if __name__ == "__main__":
    run_member(*sys.argv[1:])

"""A loop that changes module attributes equals a plain one through faults."""

import copy
import json
import sys

import numpy as np
import pytest
import torch
from jobs.known_issues import check_promise, mark_known_issue
from jobs.support import wait_for_result
from launcher.commands import workspace as workspace
from torch import nn
from torch_adapter.test_differential import Program
from torch_adapter.test_replica import cluster as cluster

from epochfence.torch import Replica
from epochfence.torch.attribute_values import AttributeValues
from epochfence.torch.module_attributes import ATTRIBUTES_KEY, ModuleAttributes, store_attributes


class Annealing(nn.Module):
    def __init__(self):
        super().__init__()
        self.temperature, self._call_count = 1.0, 0
        self.register_buffer("mean", torch.zeros(2), persistent=False)
        self.register_buffer("queue", torch.zeros(1000), persistent=False)

    def forward(self, inputs):
        self._call_count += 1
        self.mean.lerp_(inputs.detach(), 1 / self._call_count)
        return inputs * self.temperature - self.mean * self.training + self.queue[0]


class GrowingCache(nn.Module):
    length = 0

    def forward(self, inputs):
        if self.length < 1000:
            self.length, self.table = 1000, torch.ones(1000)
        return inputs * self.table[999]


class AnnealingProgram(Program):
    def configure_objects(self):
        self.model.extend([Annealing(), GrowingCache()])
        self.layer = self.model[2]

    def end_loop(self): ...

    def run_plain(self, final_step):
        for index in range(1, final_step + 1):
            self.run_step(index, self.apply_plain_update)
            if index % 2 == 0:
                self.end_loop()
        return self.model.state_dict()

    def run_loops(self, final_step):
        with Replica(self.model, self.optimizer) as replica:
            for last_index in [*range(2, final_step, 2), final_step]:
                for step in replica.iter_steps(last_index):
                    self.run_step(step.index, replica.submit_gradients)
                self.end_loop()
        return self.model.state_dict()


class ChangesInSteps(AnnealingProgram):
    def begin_step(self, index):
        self.layer.temperature *= 0.9
        if index == 4:
            self.layer.eval()

    def end_loop(self):
        self.layer.temperature += 0.25


class ResetAfterSubmission(AnnealingProgram):
    def begin_step(self, index):
        self.model.factor = getattr(self.model, "factor", 1) / 2
        self.layer.temperature = self.model.factor

    def end_step(self, index):
        del self.model.factor


class DecayAfterSubmission(AnnealingProgram):
    def end_step(self, index):
        self.layer.temperature *= 0.9


class LargeBuffer(AnnealingProgram):
    def begin_step(self, index):
        self.layer.queue += 0.1


class ProgramVariable(AnnealingProgram):
    temperature = 1.0

    def begin_step(self, index):
        self.layer.temperature = self.temperature = self.temperature * 0.9


@pytest.mark.parametrize(
    ("program", "final_steps"),
    [
        (ChangesInSteps, (2, 5, 6)),
        (ResetAfterSubmission, (3, 4)),
        *(
            pytest.param(program, (1, 2), marks=mark_known_issue("no update has the change"))
            for program in (DecayAfterSubmission, LargeBuffer, ProgramVariable)
        ),
    ],
)
def test_resumed_program_equals_the_plain_loop(cluster, program, final_steps):
    *_, actual = (program().run_loops(final_step) for final_step in final_steps)
    expected = program().run_plain(final_steps[-1])
    check_promise(all(actual[name].equal(value) for name, value in expected.items()))


KILLED_PROGRAM = """
import json, os, pathlib, time, torch
from epochfence.torch import Replica

model = torch.nn.Linear(1, 1)
model.count, rollbacks = 0, []
model.register_buffer("total", total := torch.zeros(()), persistent=False)
with Replica(model, torch.optim.SGD(model.parameters()), on_rollback=rollbacks.append) as replica:
    for step in replica.iter_steps(10**6):
        model.count += 1
        total += 2
        with open("steps.jsonl", "a") as file:
            counts = step.index, model.count, model.total.item() / 2
            print(json.dumps([os.getpid(), len(rollbacks), step.is_warmup, counts]), file=file)
        if (step.index, replica.settings.group) == (5, 1) and not os.path.exists("killed"):
            pathlib.Path("killed").touch()
            os.kill(os.getpid(), 9)
        time.sleep(0.05)
        replica.submit_gradients()
"""


def test_counters_follow_the_step_through_a_kill_and_a_rollback(tmp_path, workspace):
    def read_records():
        return list(map(json.loads, path.read_text().split("\n")[:-1]))

    def count_processes(rollback_count):
        return len({r[0] for r in read_records() if r[1:3] == [rollback_count, False]})

    (path := tmp_path / "steps.jsonl").touch()
    arguments = ("--groups=3", "--retained-checkpoints=64", "--", sys.executable, "-c")
    quorum = workspace.start_command("run", *arguments, KILLED_PROGRAM).wait_for_address()
    wait_for_result(lambda: count_processes(0) >= 4, "a step of each process")
    workspace.run_command("rollback", f"--quorum={quorum}", "--to-step=0", "--yes")
    wait_for_result(lambda: count_processes(1) >= 3, "a step of each process")
    assert all(len(set(counts)) == 1 for *_, counts in read_records())


class Process:
    def __init__(self, model):
        self.model, self.saved_values = model, {}
        self.attributes = ModuleAttributes(AttributeValues(model, []), 0)

    def run_step(self, step_index, compute, source=None, is_warmup=False):
        entry = source.saved_values.get(ATTRIBUTES_KEY, "") if source else ""
        is_new_loop = self.attributes._first_step_index is None
        self.attributes.begin_step(step_index, entry, is_new_loop=is_new_loop)
        result = compute(self.model)
        update = {ATTRIBUTES_KEY: self.attributes.collect_changes(is_warmup=is_warmup)}
        store_attributes(update, self.saved_values)
        return result


@pytest.mark.parametrize("warmup_length", [4, 64])
def test_dynamic_rotary_embedding_continues_after_a_heal(warmup_length):
    llama = pytest.importorskip("transformers.models.llama.modeling_llama")
    scaling = {"rope_type": "dynamic", "factor": 2.0, "rope_theta": 1e4}
    config = llama.LlamaConfig(max_position_embeddings=8, rope_parameters=scaling)
    source = llama.LlamaRotaryEmbedding(config)
    source, learner = Process(source), Process(copy.deepcopy(source))

    def compute_angles(length):
        return lambda model: model(torch.zeros(1), torch.arange(length)[None])[0]

    source.run_step(1, compute_angles(4))
    learner.run_step(2, compute_angles(warmup_length), source, is_warmup=True)
    source.run_step(2, compute_angles(32))
    for index, length in enumerate((16, 4, 40), 3):
        actual = learner.run_step(index, compute_angles(length), source)
        assert actual.equal(source.run_step(index, compute_angles(length)))


@pytest.mark.parametrize("step_index", [1, 4], ids=["rollback", "admission"])
def test_process_keeps_the_setup_of_its_first_step(step_index):
    def run_setup(group):
        return lambda model: vars(model).update(group=group, count=0)

    def count_step(model):
        model.count += 1

    source, learner = Process(nn.Identity()), Process(nn.Identity())
    source.run_step(1, run_setup(0))
    source.run_step(2, count_step)
    learner.run_step(3, run_setup(1), source, is_warmup=True)
    source.run_step(3, count_step)
    learner.run_step(step_index, count_step, source if step_index > 1 else None)
    assert (learner.model.group, learner.model.count) == (1, 3 if step_index > 1 else 1)


def test_flag_of_a_registered_hook_is_not_healed():
    def register_hook_once(model):
        if not hasattr(model, "has_hook"):
            model.has_hook = model[0].weight.register_hook(torch.neg) is not None

    source, learner = (Process(nn.Sequential(nn.Linear(1, 1))) for _ in range(2))
    source.run_step(1, register_hook_once)
    learner.run_step(2, register_hook_once, source)
    assert learner.model[0].weight._backward_hooks


@pytest.mark.filterwarnings("ignore::DeprecationWarning")
def test_attribute_beside_a_scripted_module_may_change_its_type():
    source, learner = (
        Process(nn.Sequential(torch.jit.freeze(torch.jit.script(nn.ReLU().eval()))))
        for _ in range(2)
    )
    source.run_step(1, lambda _: None)
    values = [np.float64(1), torch.ones(()).bfloat16(), np.float32(2), (1, "a"), 2**70, None]
    for index, value in enumerate(values, 2):
        source.run_step(index, lambda model, value=value: setattr(model, "value", value))
        learner.run_step(index + 1, lambda _: None, source, is_warmup=True)
        assert repr(learner.model.value) == repr(value)

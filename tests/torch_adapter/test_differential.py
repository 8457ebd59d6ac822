"""A program gives the result of a plain loop, also across a resume, or an error with the cause."""

import sys

import pytest
import torch
from torch import nn
from torch_adapter.local_member import LocalMember

from epochfence import ConfigurationError
from epochfence.checkpoint.export import export_from_service
from epochfence.testing.cluster import Cluster
from epochfence.torch import Replica, load_export


class Program:
    scheduler = None

    def __init__(self, lr=0.1):
        torch.manual_seed(0)
        self.model = nn.Sequential(nn.Linear(3, 2), nn.Linear(2, 2))
        self.model.register_buffer("offset", torch.zeros(2))
        self.model.register_buffer("identifier", torch.tensor(0))
        self.optimizer = torch.optim.SGD(self.model.parameters(), lr, momentum=0.5)
        self.configure_objects()

    def configure_objects(self): ...
    def begin_step(self, index): ...
    def end_step(self, index): ...

    def run_step(self, index, apply_gradients):
        self.begin_step(index)
        (self.model(torch.full((3,), 1 / index)) + self.model.offset).square().sum().backward()
        apply_gradients()
        self.end_step(index)

    def apply_plain_update(self):
        self.optimizer.step()
        self.optimizer.zero_grad()
        if self.scheduler is not None:
            self.scheduler.step()

    def run_plain(self, final_step):
        for index in range(1, final_step + 1):
            self.run_step(index, self.apply_plain_update)
        return self.model.state_dict()

    def run_job(self, directory, final_step, export_directory=None, **options):
        with Cluster(directory, group_count=1, command=[sys.executable]) as cluster:
            cluster.start(cluster.services[0])
            cluster.wait_until(lambda _: True)
            options.update(quorum=str(cluster.addresses[0]), group=0, data_dir=directory / "member")
            with Replica(self.model, self.optimizer, self.scheduler, **options) as replica:
                self.replica = replica
                for step in replica.iter_steps(final_step):
                    self.run_step(step.index, replica.submit_gradients)
                if export_directory is not None:
                    export_from_service(replica.settings.quorum, "", export_directory)
        return self.model.state_dict()


class WritingHook(Program):
    def configure_objects(self):
        self.optimizer.register_step_post_hook(self.write_tensors)

    @torch.no_grad()
    def write_tensors(self, *_):
        self.model.offset += 0.1
        self.model[0].weight.clamp_(-0.3, 0.3)


class LoopAssignments(Program):
    def begin_step(self, index):
        self.model.identifier.fill_(2**62 + index)
        self.optimizer.param_groups[0]["lr"] *= 0.9
        if index in (1, 5):
            self.model[0].requires_grad_(index == 5)


class SecondOptimizer(Program):
    def configure_objects(self):
        self.optimizer, self.second = (torch.optim.SGD(m.parameters()) for m in self.model)

    def end_step(self, index):
        self.second.step()


class LateBufferWrite(Program):
    def end_step(self, index):
        self.model.offset += 1


class LateAssignment(Program):
    def end_step(self, index):
        self.optimizer.param_groups[0]["lr"] /= 2


class ScaleModule(nn.Identity):
    scale = 1

    def get_extra_state(self):
        return self.scale


class ChangingExtraState(Program):
    def configure_objects(self):
        self.model.append(ScaleModule())

    def begin_step(self, index):
        self.model[2].scale = index


class ChangingOptimizerEntry(Program):
    def configure_objects(self):
        self.entries = {"scale": 1}
        self.optimizer.register_state_dict_post_hook(lambda _, state: state | self.entries)

    def begin_step(self, index):
        self.entries["scale"] = index


class ChangingGlobalOptimizerState(Program):
    def begin_step(self, index):
        self.optimizer.state["scale"] = index


class Scheduled(Program):
    def configure_objects(self):
        self.scheduler = torch.optim.lr_scheduler.ExponentialLR(self.optimizer, 0.5)


class LambdaScheduled(Program):
    def configure_objects(self):
        self.scheduler = torch.optim.lr_scheduler.LambdaLR(self.optimizer, lambda step: 0.5**step)


class RequestingStop(Program):
    def begin_step(self, index):
        if index == 3:
            self.replica.request_stop()


@pytest.mark.parametrize("program", [WritingHook, LoopAssignments])
def test_resumed_job_equals_a_plain_loop(tmp_path, program):
    program().run_job(tmp_path, 3)
    actual = program().run_job(tmp_path, 6)
    torch.testing.assert_close(actual, program().run_plain(6), rtol=0, atol=0)


@pytest.mark.parametrize(
    ("program", "message"),
    [
        (SecondOptimizer, "second optimizer"),
        (LateBufferWrite, "buffer 'offset' changed"),
        (LateAssignment, r"\['lr'\] changed"),
        (ChangingExtraState, r"2\._extra_state"),
        (ChangingOptimizerEntry, r"optimizer.state_dict\(\)\['scale'\] changed"),
        (ChangingGlobalOptimizerState, r"optimizer.state\['scale'\] changed"),
    ],
)
def test_program_is_refused(tmp_path, program, message):
    with pytest.raises(ConfigurationError, match=message):
        program().run_job(tmp_path, 3)


def test_saved_learning_rate_wins_unless_overridden(tmp_path, caplog, capfd):
    Program().run_job(tmp_path, 2)
    for final_step, keys, expected in [(4, [], 0.1), (6, ["lr"], 0.03)]:
        program = Program(lr=0.03)
        program.run_job(tmp_path, final_step, override_hyperparameters=keys)
        assert program.optimizer.param_groups[0]["lr"] == expected
    assert "0.1 in the saved state and 0.03 in" in caplog.text + capfd.readouterr().err


@pytest.mark.parametrize(("rates", "expected"), [([0.7] * 3, 0.7), ([0.25, 1.0, 1.0], 0.25)])
def test_three_contributors_assign_values(rates, expected):
    members = [LocalMember(((p := Program()).model, p.optimizer, None), group=g) for g in range(3)]
    for member, rate in zip(members, rates, strict=True):
        member.optimizer.param_groups[0]["lr"] = rate
    gradients = [m.compute_gradients(lambda m: m.identifier.fill_(2**62 + 1)) for m in members]
    members[0].apply_mean(*gradients)
    assert members[0].optimizer.param_groups[0]["lr"] == expected
    assert members[0].model.identifier.item() == 2**62 + 1


@pytest.mark.parametrize("program_type", [Scheduled, LambdaScheduled])
def test_overridden_learning_rate_scales_the_schedule(tmp_path, program_type):
    program_type().run_job(tmp_path, 2)
    for final_step, keys, base_lr in [(3, [], 0.1), (5, ["lr"], 0.03), (7, ["lr"], 0.03)]:
        program = program_type(lr=0.03)
        program.run_job(tmp_path, final_step, override_hyperparameters=keys)
        assert program.optimizer.param_groups[0]["lr"] == base_lr * 0.5**final_step


def test_request_stop_ends_the_loop_on_a_saved_step(tmp_path):
    actual = RequestingStop().run_job(tmp_path, 10**9, tmp_path / "export")
    saved_step = load_export(tmp_path / "export", Program().model).step
    assert saved_step >= 2
    torch.testing.assert_close(actual, Program().run_plain(saved_step), rtol=0, atol=0)

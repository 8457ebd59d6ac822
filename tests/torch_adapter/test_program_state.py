"""Several optimizers, schedules that a replay never calls, small objects, metrics and weights."""

import math

import pytest
import torch
from torch import nn, optim
from torch.optim import lr_scheduler as schedulers
from torch_adapter.local_member import LocalMember
from torch_adapter.test_replica import cluster  # noqa: F401

from epochfence import ConfigurationError
from epochfence.torch import Replica
from epochfence.torch.optim.square_root import ExactSquareRoots

in_a_job = pytest.mark.usefixtures("cluster")


class Program:
    """Muon with a schedule, AdamW with a scheduler that reads a metric, a scaler and a counter."""

    def __init__(self, dtype=torch.float32, seed=0):
        torch.manual_seed(seed)
        self.model = nn.Sequential(nn.Linear(5, 7), nn.Tanh(), nn.Linear(7, 3)).to(dtype)
        muon = optim.Muon([p for p in self.model.parameters() if p.ndim == 2], lr=0.02)
        adam = optim.AdamW([p for p in self.model.parameters() if p.ndim == 1], lr=0.1)
        self.optimizers = [muon, adam]
        self.schedulers = [
            schedulers.CosineAnnealingLR(muon, 10),
            schedulers.ReduceLROnPlateau(adam, factor=0.5, patience=1),
        ]
        self.scaler = torch.amp.GradScaler("cpu", init_scale=8, growth_interval=2)
        self.counters = {"odd_count": 0}

    def create_member(self, **keywords):
        objects = {"scaler": self.scaler, "counters": self.counters}
        return LocalMember(
            (self.model, self.optimizers, self.schedulers), objects=objects, **keywords
        )

    def run_backward(self, batch_index):
        torch.manual_seed(batch_index)
        self.schedulers[1].step(float(batch_index))
        self.counters["odd_count"] += batch_index % 2
        loss = self.model(torch.randn(4, 5).to(self.model[0].weight.dtype)).square().mean()
        self.scaler.scale(loss * (math.inf if batch_index == 3 else 1)).backward()

    def run_plain_step(self, batch_index):
        self.run_backward(batch_index)
        with ExactSquareRoots():
            for optimizer in self.optimizers:
                self.scaler.step(optimizer)
        self.scaler.update()
        self.schedulers[0].step()
        self.model.zero_grad()

    def assert_equal(self, other):
        tensors = [
            [p.model.state_dict(), *(o.state_dict()["state"] for o in p.optimizers)]
            for p in (self, other)
        ]
        torch.testing.assert_close(*tensors, rtol=0, atol=0)
        for actual, expected in zip(self.optimizers, other.optimizers, strict=True):
            assert actual.state_dict()["param_groups"] == expected.state_dict()["param_groups"]
        assert [s.state_dict() for s in self.schedulers] == [
            s.state_dict() for s in other.schedulers
        ]
        assert (self.scaler.state_dict(), self.counters) == (
            other.scaler.state_dict(),
            other.counters,
        )


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16], ids=str)
def test_program_equals_a_plain_loop_through_aborts_and_a_heal(dtype):
    plain, program, healed = Program(dtype), Program(dtype), Program(dtype, seed=1)
    member, learner = program.create_member(), healed.create_member()
    for batch_index in range(8):
        member.run_step(lambda _: program.run_backward(101))
        member.roll_back()
        if batch_index == 2:
            learner.copy_state(member)
        gradients = member.compute_gradients(
            lambda _, index=batch_index: program.run_backward(index)
        )
        for each in (member, learner)[: 1 + (batch_index >= 2)]:
            each.apply_mean(gradients)
        member.save_step()
        plain.run_plain_step(batch_index)
        program.assert_equal(plain)
    healed.assert_equal(plain)
    assert plain.optimizers[1].param_groups[0]["lr"] < 0.1


def create_scheduled_member(group, get_factor):
    torch.manual_seed(0)
    model = nn.Linear(2, 1)
    optimizer = optim.SGD(model.parameters(), lr=1.0)
    return LocalMember((model, optimizer, schedulers.LambdaLR(optimizer, get_factor)), group=group)


def run_backward(model):
    model(torch.ones(2)).sum().backward()


def test_lowest_contributor_decides_the_schedule_and_a_replay_calls_none():
    old = create_scheduled_member(1, lambda step: 1 / (step + 1))
    new = create_scheduled_member(2, lambda step: 0.25**step)
    learner = create_scheduled_member(0, lambda step: {0: 1.0}[step])
    members = (old, new, learner)
    for contributors, expected_rate in (((new, old), 0.5), ((new,), 0.0625)):
        gradients = [member.compute_gradients(run_backward) for member in contributors]
        for member in members:
            member.apply_mean(*gradients)
            assert member.optimizer.param_groups[0]["lr"] == expected_rate
        assert len({member.get_checksum() for member in members}) == 1
    overruled = [list(m.state.auxiliary.changes.overruled.values()) for m in members]
    assert overruled == [[], [1], []]


@pytest.mark.filterwarnings("ignore:Detected call of")
def test_scheduler_in_the_state_is_stepped_by_the_loop():
    model = nn.Linear(2, 1)
    optimizer = optim.SGD(model.parameters(), lr=1.0)
    scheduler = schedulers.ExponentialLR(optimizer, 0.5)
    member = LocalMember((model, optimizer, None), objects={"scheduler": scheduler})

    def end_pass(model):
        scheduler.step()
        run_backward(model)

    for run_body in (run_backward, end_pass, run_backward, end_pass):
        member.run_step(end_pass)
        member.roll_back()
        member.run_step(run_body)
        member.save_step()
    assert (scheduler.last_epoch, optimizer.param_groups[0]["lr"]) == (2, 0.25)


def test_overflow_of_one_contributor_skips_the_step_of_all():
    first, second = Program(), Program()
    members = [first.create_member(group=0), second.create_member(group=1)]
    gradients = [
        members[0].compute_gradients(lambda _: first.run_backward(1)),
        members[1].compute_gradients(lambda _: second.run_backward(3)),
    ]
    members[0].apply_mean(*gradients)
    assert first.model[0].weight.equal(Program().model[0].weight)
    assert first.scaler.get_scale() == 4


def test_parameter_in_two_optimizers_is_refused():
    model = nn.Linear(2, 1)
    with pytest.raises(ConfigurationError, match="'bias' is in two optimizers"):
        LocalMember((model, [optim.SGD(model.parameters()), optim.Adam([model.bias])], None))


@in_a_job
@pytest.mark.parametrize("is_in_callback", [False, True])
def test_change_of_an_object_outside_a_step_is_refused(is_in_callback):
    model, counters = nn.Linear(2, 1), {"count": 0}

    def count_step(_=None):
        counters["count"] += 1

    keywords = {"state": {"counters": counters}, "on_saved": count_step if is_in_callback else None}
    with (
        pytest.raises(ConfigurationError, match="no update records"),
        Replica(model, optim.SGD(model.parameters()), **keywords) as replica,
    ):
        for _ in replica.iter_steps(2):
            run_backward(model)
            replica.submit_gradients()
            if not is_in_callback:
                count_step()


@in_a_job
def test_streamed_gradients_are_weighted_unscaled_and_clipped():
    model, scaler, saved = nn.Linear(20_000, 1, bias=False), torch.amp.GradScaler("cpu"), []
    nn.init.zeros_(model.weight)
    keywords = {"state": {"scaler": scaler}, "max_grad_norm": 1.0, "on_saved": saved.append}
    with Replica(model, optim.SGD(model.parameters(), lr=1), **keywords) as replica:
        for step in replica.iter_steps(3):
            loss = model.weight.sum() * (math.inf if step.index == 2 else 1)
            replica.backward(scaler.scale(loss), weight=3)
            replica.submit_gradients(metrics={"loss": loss})
            expected = {} if step.is_warmup else {"loss": pytest.approx(loss.item())}
            assert replica.metrics == expected
    assert replica.gradient_norm == pytest.approx(math.sqrt(20_000))
    assert model.weight.norm().item() == pytest.approx(2, rel=1e-4)
    assert scaler.get_scale() == 2**15
    assert [step.metrics.get("loss") for step in saved[-3:-1]] == [0, -math.inf]

"""State and updates do not depend on the order in which a program registers its modules."""

import numpy as np
import torch
from torch import nn, optim
from torch_adapter.local_member import LocalMember

from epochfence.torch.update_format import ASSIGNMENTS_KEY

NAMES = ("trained", "frozen", "unused", "table", "index")


class CountingSGD(optim.Optimizer):
    def __init__(self, parameters):
        super().__init__(parameters, {"lr": 0.1})

    @torch.no_grad()
    def step(self, closure=None):
        for group in self.param_groups:
            group["count"] = group.get("count", 0) + 1
            for parameter in (p for p in group["params"] if p.grad is not None):
                count = self.state[parameter]["count"] = self.state[parameter].get("count", 0) + 1
                parameter.sub_(parameter.grad, alpha=group["lr"] / count)


def create_member(names):
    torch.manual_seed(0)
    modules = {name: nn.BatchNorm1d(2) for name in NAMES[:3]}
    modules |= {name: nn.Embedding(4, 2, sparse=True) for name in NAMES[3:]}
    model = nn.ModuleDict({name: modules[name] for name in names})
    return LocalMember((model, CountingSGD(model.parameters()), None), max_grad_norm=0.1)


def run_backward(model):
    model.frozen.requires_grad_(False)
    inputs = model.table(torch.tensor([0, 1, 3]))
    (model.trained(inputs) + model.frozen(2 * inputs)).exp().sum().backward()


def test_member_with_another_order_heals_replays_and_contributes():
    source, learner, reference = map(create_member, (NAMES, NAMES[::-1], NAMES))
    for member in (source, reference):
        member.run_step(run_backward)
    learner.copy_state(source)
    learner.state.load_objects()
    learner.state.load_requires_grad()
    assert [name for name in NAMES if not learner.model[name].weight.requires_grad] == ["frozen"]
    for contributor in (source, learner):
        gradients = contributor.compute_gradients(run_backward)
        reference.run_step(run_backward)
        for member in (source, learner):
            member.apply_mean(gradients)
            assert member.get_checksum() == reference.get_checksum()
    assert learner.optimizer.state[learner.model.trained.weight] == {"count": 3}


def test_assignments_of_version_0_3_are_indexed_by_the_constructed_options():
    model = nn.Linear(1, 1)
    optimizer = CountingSGD([{"params": [parameter]} for parameter in model.parameters()])
    member = LocalMember((model, optimizer, None))
    member.run_step(lambda _: None)  # This adds the option "count".
    encoding = np.array([2, *np.float64(0.5).tobytes()], np.float64)
    rows = np.zeros((2, 3 + len(encoding)))
    rows[1] = 1, 0.5, encoding @ encoding, *encoding
    member.state.auxiliary.begin_update({ASSIGNMENTS_KEY: rows})
    assert [group["lr"] for group in optimizer.param_groups] == [0.1, 0.5]

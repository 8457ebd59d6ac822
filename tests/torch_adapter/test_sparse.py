"""Sparse gradients give the bytes of a plain loop, through rollbacks and replays."""

import copy

import pytest
import torch
from torch import nn, optim
from torch.optim.adagrad import _single_tensor_adagrad
from torch_adapter.local_member import LocalMember, assert_plain_equivalence, run_plain_step

from epochfence import ConfigurationError
from epochfence.torch.optim import adagrad
from epochfence.torch.optim.square_root import replace_square_roots

ROW_COUNT, WIDTH = 3000, 19
pytestmark = pytest.mark.filterwarnings("ignore:Sparse invariant checks")


class Model(nn.Module):
    def __init__(self, sparse=True):
        super().__init__()
        self.table = nn.Embedding(ROW_COUNT, WIDTH, sparse=sparse)
        self.bags = nn.EmbeddingBag(50, WIDTH, sparse=sparse)


def compute_gradients(model, batch_index):
    """The indexes are distinct, since torch adds repeated ones in another order."""
    output = model.table(torch.randperm(ROW_COUNT)[: 200 * (batch_index % 4)]).square().sum()
    if batch_index % 3 == 2:
        output = output + model.bags(torch.randperm(50)[:8].view(2, 4)).sin().sum()
    output.backward()


class RowWiseAdagrad(optim.Optimizer):
    """Needs sparse gradients, and also changes rows that they do not have."""

    def __init__(self, parameters, lr):
        super().__init__(parameters, {"lr": lr})

    @torch.no_grad()
    def step(self, closure=None):
        for parameter in self.param_groups[0]["params"]:
            if parameter.grad is not None:
                gradient = parameter.grad.coalesce()
                (indexes,), rows = gradient.indices(), gradient.values()
                sums = self.state[parameter].setdefault("sum", torch.ones(len(parameter), 1))
                sums[indexes] += rows.square().mean(1, keepdim=True)
                parameter.mul_(0.5)[indexes] -= self.param_groups[0]["lr"] * rows / sums[indexes]


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16, torch.float64], ids=str)
@pytest.mark.parametrize(
    ("optimizer_type", "options"),
    [
        (optim.SGD, {}),
        (optim.Adagrad, {}),
        (optim.Adagrad, {"lr_decay": 0.1, "initial_accumulator_value": 0.3}),
        (optim.Adagrad, {"foreach": True, "maximize": True}),
        (optim.SparseAdam, {}),
        (RowWiseAdagrad, {}),
    ],
)
def test_sparse_optimizer_equals_plain_training(optimizer_type, options, dtype):
    def create_objects():
        model = Model().to(dtype)
        optimizer = optimizer_type(model.parameters(), lr=0.01, **options)
        return model, optimizer, optim.lr_scheduler.StepLR(optimizer, 3)

    assert_plain_equivalence(create_objects, compute_gradients)


def test_native_adagrad_is_used_where_torch_fuses_multiply_add(monkeypatch):
    if torch.backends.cpu.get_cpu_capability() not in ("AVX2", "AVX512"):
        pytest.skip("torch's kernel may round differently")
    with replace_square_roots():
        assert adagrad.matches_reference(_single_tensor_adagrad)
    calls, model = [], Model()
    monkeypatch.setattr(adagrad, "step_adagrad", lambda *arguments: calls.append(arguments))
    member = LocalMember((model, optim.Adagrad(model.parameters()), None))
    member.run_step(lambda model: compute_gradients(model, 2))
    assert len(calls) == 2


def test_hook_that_writes_other_rows_reaches_the_saved_copy():
    def create_objects():
        model = Model()
        optimizer = optim.Adagrad(model.parameters())
        optimizer.register_step_post_hook(lambda *_: model.table.weight.detach().mul_(0.9))
        return model, optimizer, None

    assert_plain_equivalence(create_objects, compute_gradients)


@pytest.mark.skipif(torch.__version__ < "2.11", reason="its Adagrad fails on an added group")
def test_state_that_the_first_step_creates_reaches_the_saved_copy():
    model = Model()
    optimizer = optim.Adagrad(model.bags.parameters(), initial_accumulator_value=0.3)
    optimizer.add_param_group({"params": model.table.parameters()})
    member = LocalMember((model, optimizer, None))
    member.run_step(bind_batch(1))
    member.save_step()
    member.roll_back()


def bind_batch(batch_index, backward=compute_gradients):
    return lambda model: (torch.manual_seed(batch_index), backward(model, batch_index))


def create_objects(optimizer_type, sparse=True, **options):
    torch.manual_seed(0)
    model = Model(sparse)
    return model, optimizer_type(model.parameters(), lr=0.01, **options), None


@pytest.mark.parametrize(
    ("optimizer_type", "options"),
    [
        (optim.AdamW, {}),
        (optim.RMSprop, {}),
        (optim.Muon, {}),
        (optim.Adagrad, {"weight_decay": 0.1}),
        (optim.Adagrad, {"fused": True}),
        (optim.SGD, {"momentum": 0.9}),
    ],
)
def test_dense_optimizer_gets_dense_gradients_from_sparse_updates(optimizer_type, options):
    member = LocalMember(create_objects(optimizer_type, **options))
    plain = create_objects(optimizer_type, sparse=False, **options)
    for batch_index in range(1, 7):
        buffer = member.compute_gradients(bind_batch(batch_index))
        assert buffer.byte_count < ROW_COUNT
        member.apply_mean(buffer)
        member.save_step()
        member.roll_back()
        run_plain_step(plain, bind_batch(batch_index))
    member.assert_equal(plain)


def test_weight_decay_that_the_loop_assigns_makes_the_gradient_dense():
    member = LocalMember(create_objects(optim.SGD))
    plain = create_objects(optim.SGD, sparse=False)
    for batch_index, weight_decay in enumerate([0.0, 0.1, 0.0], 1):
        options = {"weight_decay": weight_decay}
        plain[1].param_groups[0].update(options)
        run_plain_step(plain, bind_batch(batch_index))

        def backward(model, batch_index, options=options):
            member.optimizer.param_groups[0].update(options)
            compute_gradients(model, batch_index)

        member.run_step(bind_batch(batch_index, backward))
    member.assert_equal(plain)


def compute_tied_gradients(model, batch_index):
    compute_gradients(model, batch_index)
    if batch_index % 2:
        nn.functional.linear(torch.randn(WIDTH), model.table.weight).sin().sum().backward()


def test_gradient_that_turns_dense_equals_plain_training():
    def create_tied_objects():
        model = Model()
        return model, optim.Adagrad(model.parameters()), None

    assert_plain_equivalence(create_tied_objects, compute_tied_gradients)


def test_weight_of_a_dense_module_is_not_sent_as_rows():
    model = Model()
    model.head = nn.Linear(WIDTH, ROW_COUNT)
    model.head.weight = model.table.weight
    member = LocalMember((model, optim.SGD(model.parameters()), None))
    assert [*member.compute_gradients(bind_batch(2)).sparse.slots] == [
        "sparse_gradient.bags.weight"
    ]


def test_sparse_dense_and_missing_contributions_are_averaged_and_clipped():
    members = [LocalMember(create_objects(optim.SGD), max_grad_norm=0.5) for _ in range(3)]
    model, optimizer, _ = create_objects(optim.SGD, sparse=False)
    backwards = [bind_batch(index, compute_tied_gradients) for index in range(3)]
    members[0].apply_mean(*map(LocalMember.compute_gradients, members, backwards))
    for backward in backwards:
        backward(model)
    for parameter in model.parameters():
        parameter.grad /= 3
    norm = nn.utils.clip_grad_norm_(model.parameters(), 0.5)
    optimizer.step()
    assert members[0].state.gradient_norm == pytest.approx(norm.item(), rel=1e-5)
    torch.testing.assert_close(members[0].model.state_dict(), model.state_dict(), rtol=0, atol=3e-7)


def test_sparse_adam_skips_absent_elements_of_a_row():
    def create_gathered_objects():
        model = nn.ParameterList([torch.randn(6, 5), torch.randn(7), torch.randn(9, 2)])
        return model, optim.SparseAdam(model.parameters()), None

    def backward(model, batch_index):
        columns = torch.randint(5, (4, 1))
        # A present element with a gradient of zero still decays its moments.
        (batch_index % 3 * model[0].gather(1, columns, sparse_grad=True)).sum().backward()
        model[1].gather(0, torch.randperm(7)[:2], sparse_grad=True).sin().sum().backward()
        nn.functional.embedding(torch.randperm(9)[:3], model[2], sparse=True).sum().backward()

    assert_plain_equivalence(create_gathered_objects, backward)


def test_dense_gradient_for_sparse_adam_is_refused_before_the_update():
    member = LocalMember(create_objects(optim.SparseAdam))
    expected = copy.deepcopy(member.model.state_dict())
    with pytest.raises(ConfigurationError, match=r"'table.weight' has a dense gradient"):
        member.run_step(bind_batch(1, compute_tied_gradients))
    torch.testing.assert_close(member.model.state_dict(), expected, rtol=0, atol=0)

"""Optimizers and schedulers give the bytes of plain training, across rollbacks and heals."""

import inspect
import math
import mmap

import numpy as np
import pytest
import torch
from torch import Tensor, nn, optim
from torch.optim import lr_scheduler as schedulers
from torch_adapter.local_member import LocalMember, assert_plain_equivalence, run_plain_step

from epochfence import ConfigurationError
from epochfence.state.memory import MIN_MAPPED_BYTES
from epochfence.torch import tensors
from epochfence.torch.determinism import is_thread_invariant
from epochfence.torch.optim.optimizer_probe import probe_state
from epochfence.torch.training_state import TrainingState

EXCLUDED_NAMES = {"LBFGS", "SparseAdam"}  # The first is refused, the second in test_sparse.py.
OPTIMIZER_NAMES = sorted(
    name
    for name, value in vars(optim).items()
    if inspect.isclass(value) and issubclass(value, optim.Optimizer) and name != "Optimizer"
)
OPTIMIZER_CASES = [
    *((name, {}) for name in OPTIMIZER_NAMES if name not in EXCLUDED_NAMES),
    ("SGD", {"momentum": 0.9, "dampening": 0.5}),
    ("SGD", {"momentum": 0.9, "nesterov": True, "foreach": True}),
    ("SGD", {"momentum": 0.9, "weight_decay": 0.1, "nesterov": True}),
    ("Adagrad", {"initial_accumulator_value": 0.3, "lr_decay": 0.1}),
    ("AdamW", {"amsgrad": True, "foreach": True}),
    ("AdamW", {"fused": True}),
    ("Adam", {"weight_decay": 0.1, "maximize": True}),
    ("RMSprop", {"centered": True, "momentum": 0.5}),
    ("ASGD", {"t0": 2}),
]


class Branches(nn.Module):
    """`rare` first has a gradient in the third step, and `unused` never has one."""

    def __init__(self):
        super().__init__()
        self.large = nn.Linear(131, 129, bias=False)
        self.small, self.rare, self.unused = (nn.Linear(129, 3, bias=False) for _ in range(3))


def compute_gradients(model, batch_index):
    hidden = model.large(torch.randn(4, 131, dtype=model.large.weight.dtype)).tanh()
    output = model.small(hidden) + (model.rare(hidden) if batch_index % 3 == 2 else 0)
    output.square().mean().backward()


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16], ids=str)
@pytest.mark.parametrize(("name", "options"), OPTIMIZER_CASES, ids=str)
def test_optimizer_equals_plain_training(name, options, dtype):
    def create_objects():
        model = Branches().to(dtype)
        return model, getattr(optim, name)(model.parameters(), lr=0.01, **options), None

    assert_plain_equivalence(create_objects, compute_gradients)


@pytest.mark.parametrize("dtype", [torch.float32, torch.float64, torch.bfloat16], ids=str)
@pytest.mark.parametrize(("name", "options"), OPTIMIZER_CASES, ids=str)
def test_update_does_not_depend_on_the_thread_count(name, options, dtype):
    original_count, checksums = torch.get_num_threads(), set()
    try:
        for thread_count in (1, 3):
            torch.set_num_threads(thread_count)
            torch.manual_seed(0)
            model = nn.Linear(1013, 101, bias=False).to(dtype)
            optimizer = getattr(optim, name)(model.parameters(), lr=0.013, **options)
            member = LocalMember((model, optimizer, None), max_grad_norm=100.0)
            for _ in range(3):
                member.run_step(lambda m: m.weight.backward(torch.randn_like(m.weight)))
            assert torch.get_num_threads() == thread_count
            checksums.add(member.get_checksum())
    finally:
        torch.set_num_threads(original_count)
    assert len(checksums) == 1


SCHEDULER_FACTORIES = {
    "lambda": lambda o: schedulers.LambdaLR(o, lambda step: np.float64(1) / (1 + step)),
    "multiplicative": lambda o: schedulers.MultiplicativeLR(o, lambda _: 0.9),
    "step": lambda o: schedulers.StepLR(o, 3),
    "multi_step": lambda o: schedulers.MultiStepLR(o, [2, 5, 5]),
    "polynomial": lambda o: schedulers.PolynomialLR(o, 6),
    "cosine": lambda o: schedulers.CosineAnnealingLR(o, 5),
    "restarts": lambda o: schedulers.CosineAnnealingWarmRestarts(o, 2, 2),
    "cyclic": lambda o: schedulers.CyclicLR(o, 0.001, 0.01, 2, mode="triangular2"),
    "one_cycle": lambda o: schedulers.OneCycleLR(o, 0.01, 20),
    "sequential": lambda o: schedulers.SequentialLR(
        o, [schedulers.LinearLR(o), schedulers.ExponentialLR(o, 0.8)], [3]
    ),
    "chained": lambda o: schedulers.ChainedScheduler(
        [schedulers.ConstantLR(o), schedulers.ExponentialLR(o, 0.8)]
    ),
    "swa": lambda o: optim.swa_utils.SWALR(o, 0.001, 4),
}


@pytest.mark.parametrize("name", SCHEDULER_FACTORIES)
def test_scheduler_equals_plain_training(name):
    def create_objects():
        model = Branches()
        first, *others = model.named_parameters()
        optimizer = optim.AdamW([{"params": [first], "lr": 0.02}, {"params": others}])
        return model, optimizer, SCHEDULER_FACTORIES[name](optimizer)

    assert_plain_equivalence(create_objects, compute_gradients)


def test_tensor_learning_rate_and_existing_state():
    def create_objects():
        model = Branches()
        optimizer = optim.NAdam(model.parameters(), lr=torch.tensor(0.01))
        objects = model, optimizer, schedulers.ExponentialLR(optimizer, 0.9)
        run_plain_step(objects, lambda model: compute_gradients(model, 0))
        return objects

    assert_plain_equivalence(create_objects, compute_gradients)


class CountingOptimizer(optim.Optimizer):
    """Keeps Python numbers and rebinds its tensors, as many third-party optimizers do."""

    def __init__(self, parameters):
        super().__init__(parameters, {"limit": math.inf})

    @torch.no_grad()
    def step(self, closure=None):
        for parameter in self.param_groups[0]["params"]:
            if parameter.grad is not None:
                state = self.state[parameter]
                state["count"] = state.get("count", 0) + 1
                state["mean"] = 0.5 * state.get("mean", 1.0) + parameter.grad
                parameter.sub_(state["mean"], alpha=0.01 / state["count"])


def test_optimizer_with_python_numbers():
    def create_objects():
        model = Branches()
        return model, CountingOptimizer(model.parameters()), None

    assert_plain_equivalence(create_objects, compute_gradients)


def test_random_update_is_equal_on_all_members():
    members = []
    for _ in range(2):
        torch.manual_seed(0)
        model = Branches()
        optimizer = optim.SGD(model.parameters())
        optimizer.register_step_post_hook(lambda *_, m=model: m.unused.weight.uniform_())
        members.append(LocalMember((model, optimizer, None)))
    initial_weight = model.unused.weight.clone()
    gradients = members[0].compute_gradients(lambda model: compute_gradients(model, 0))
    for seed, member in enumerate(members):
        generator_state = torch.manual_seed(seed).get_state()
        member.apply_mean(gradients)
        assert torch.equal(torch.get_rng_state(), generator_state)
    assert members[0].get_checksum() == members[1].get_checksum()
    assert not torch.equal(model.unused.weight, initial_weight)


class AttributeOptimizer(optim.SGD):
    def __init__(self, parameters):
        super().__init__(parameters)
        self.step_count = 0

    def step(self, closure=None):
        self.step_count += 1


@pytest.mark.parametrize(
    ("optimizer_type", "message"),
    [
        (optim.LBFGS, "LBFGS cannot be replayed: .* closure"),
        (AttributeOptimizer, "changes attribute 'step_count'"),
    ],
)
def test_optimizer_is_refused(optimizer_type, message):
    model = Branches()
    with pytest.raises(ConfigurationError, match=message):
        LocalMember((model, optimizer_type(model.parameters()), None))


def test_assigned_option_that_is_no_number_is_refused():
    model = Branches()
    member = LocalMember((model, optim.SGD(model.parameters()), None))
    member.optimizer.param_groups[0]["lr"] = None
    with pytest.raises(ConfigurationError, match="=None replaces a float"):
        member.run_step(lambda model: compute_gradients(model, 0))


def get_first_state(optimizer):
    return optimizer.state[optimizer.param_groups[0]["params"][0]]


@pytest.mark.parametrize(
    ("modify_optimizer", "message"),
    [
        (lambda o: o.state.clear(), "optimizer.state was modified"),
        (lambda o: get_first_state(o)["exp_avg"].zero_(), "optimizer.state was modified"),
        (lambda o: get_first_state(o).update(step=torch.ones(())), "optimizer.state was modified"),
        (lambda o: o.add_param_group({"params": [torch.ones(1)]}), "parameters changed"),
        (lambda o: o.param_groups[0]["params"].pop(), "parameters changed"),
    ],
)
def test_optimizer_change_outside_the_update_is_refused(modify_optimizer, message):
    model = Branches()
    member = LocalMember((model, optim.AdamW(model.parameters()), None))
    member.run_step(lambda model: compute_gradients(model, 0))
    modify_optimizer(member.optimizer)
    with pytest.raises(ConfigurationError, match=message):
        member.state.collect_contribution()


def test_state_reset_in_a_hook_equals_plain_training():
    def reset_state(optimizer, *_):
        if get_first_state(optimizer)["step"] == 3:
            optimizer.state.clear()

    def create_objects():
        model = Branches()
        optimizer = optim.AdamW(model.parameters())
        optimizer.register_step_post_hook(reset_state)
        return model, optimizer, None

    assert_plain_equivalence(create_objects, compute_gradients)


@pytest.mark.parametrize("memory_format", [torch.contiguous_format, torch.channels_last], ids=str)
@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16], ids=str)
def test_mapped_state_equals_plain_training(dtype, memory_format):
    def create_objects():
        model = nn.Sequential(*(nn.Conv2d(128, 128, 3) for _ in range(2)))
        model.to(dtype, memory_format=memory_format)
        assert model[0].weight.nbytes >= MIN_MAPPED_BYTES
        return model, optim.AdamW(model.parameters()), None

    assert_plain_equivalence(
        create_objects,
        lambda model, _: model(torch.randn(1, 128, 5, 5, dtype=dtype)).square().mean().backward(),
    )


def test_state_is_not_resident_before_the_first_update():
    model = nn.ParameterList(torch.ones(1 << 22) for _ in range(2))
    arrays = TrainingState(model, optim.AdamW(model.parameters())).arrays
    with open("/proc/self/pagemap", "rb") as pagemap:
        for name in ("optimizer.0.exp_avg", "optimizer.1.exp_avg_sq"):
            pagemap.seek(arrays[name].ctypes.data // mmap.PAGESIZE * 8)
            entries = np.frombuffer(pagemap.read(arrays[name].nbytes // mmap.PAGESIZE * 8), "u8")
            # A neighboring mapping may have made one huge page resident.
            assert (entries >> 63).sum() <= (2 << 20) // mmap.PAGESIZE * 2 < len(entries)


@pytest.mark.parametrize("options", [{}, {"amsgrad": True, "foreach": True}], ids=str)
def test_bfloat16_adamw_is_equal_in_scalar_and_vector_loops(options):
    """The thread count only moves elements between the loops. Two-element tensors are scalar."""
    torch.manual_seed(0)
    values, *gradients = torch.randn(4, 4000, 2).bfloat16()
    whole, parts = values.clone(), [row.clone() for row in values]
    optimizer = optim.AdamW([whole, *parts], lr=0.013, **options)
    assert is_thread_invariant(optimizer)
    for gradient in gradients:
        for parameter, part in zip([whole, *parts], [gradient, *gradient], strict=True):
            parameter.grad = part
        optimizer.step()
    assert torch.equal(whole, torch.stack(parts))


@pytest.mark.parametrize("count_uses", [None, lambda _: 2], ids=["absent", "constant"])
def test_gradients_are_not_reused_without_a_working_use_count(monkeypatch, count_uses):
    if count_uses is None:
        monkeypatch.delattr(torch._C, "_storage_Use_Count")
    else:
        monkeypatch.setattr(torch._C, "_storage_Use_Count", count_uses)
    uncached = tensors._find_exclusive_use_count.__wrapped__
    monkeypatch.setattr(tensors, "_find_exclusive_use_count", uncached)
    assert not tensors.has_exclusive_storage(torch.ones(3))
    assert_plain_equivalence(
        lambda: (model := Branches(), optim.AdamW(model.parameters()), None), compute_gradients
    )


def test_two_parameters_with_one_gradient_tensor_get_their_own_means():
    members = []
    for _ in range(2):
        model = nn.ParameterList(torch.zeros(1 << 15) for _ in range(2))
        members.append(LocalMember((model, optim.SGD(model.parameters(), lr=1), None)))

    def share_gradient(model):
        model[0].grad = model[1].grad = torch.ones(1 << 15)

    def assign_gradients(model):
        model[0].grad, model[1].grad = torch.ones(1 << 15), torch.full((1 << 15,), 3.0)

    first, second = members
    first.apply_mean(
        first.compute_gradients(share_gradient), second.compute_gradients(assign_gradients)
    )
    assert (first.model[0] == -1).all() and (first.model[1] == -2).all()


def test_mean_gradient_reuses_the_memory_of_the_submitted_one():
    model = Branches()
    member = LocalMember((model, optim.SGD(model.parameters()), None))
    applied_addresses, submitted_addresses = [], []
    member.optimizer.register_step_pre_hook(
        lambda *_: applied_addresses.append(model.large.weight.grad.data_ptr())
    )

    def run_backward(model):
        compute_gradients(model, 0)
        submitted_addresses.append(model.large.weight.grad.data_ptr())

    for _ in range(3):
        member.run_step(run_backward)
    assert applied_addresses == submitted_addresses


@pytest.mark.parametrize(
    "create_alias",
    [lambda g: g, lambda g: g[1:], Tensor.detach, Tensor.numpy, lambda g: g.data, "external"],
    ids=["reference", "view", "detached", "numpy", "data", "external"],
)
def test_gradient_that_the_program_references_is_not_overwritten(create_alias):
    model, aliases = Branches(), []
    member = LocalMember((model, optim.SGD(model.parameters()), None), max_grad_norm=1.0)

    def assign_gradient(model):
        weight = model.large.weight
        if create_alias == "external":
            aliases.append(np.ones(weight.shape, np.float32))
            weight.grad = torch.from_numpy(aliases[0])
        else:
            weight.grad = torch.ones_like(weight)
            aliases.append(create_alias(weight.grad))

    member.run_step(assign_gradient)
    assert member.state.gradient_norm > 1 and (aliases[0] == 1).all()


@pytest.mark.parametrize(("name", "options"), OPTIMIZER_CASES, ids=str)
@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16], ids=str)
@pytest.mark.parametrize("is_transposed", [False, True])
def test_probed_layout_equals_that_of_a_real_step(name, options, dtype, is_transposed):
    values = torch.ones(5, 3, dtype=dtype)
    parameter = nn.Parameter(values.T if is_transposed else values)
    optimizer = getattr(optim, name)([parameter], **options)
    probed = probe_state(optimizer, optimizer.param_groups[0], parameter)
    parameter.grad = torch.ones_like(parameter)
    optimizer.step()

    def describe_layout(state):
        return {key: (value.shape, value.stride(), value.dtype) for key, value in state.items()}

    assert describe_layout(probed) == describe_layout(optimizer.state[parameter])

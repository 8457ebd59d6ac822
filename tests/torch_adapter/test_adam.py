"""The native Adam step gives the bytes of torch's operations, so that old update logs replay."""

import math

import pytest
import torch
from torch import distributed, nn, optim
from torch.distributed.tensor import DTensor, Partial, Replicate, Shard

from epochfence.torch.optim import adam
from epochfence.torch.optim.square_root import ExactSquareRoots, replace_square_roots
from epochfence.torch.tensors import view_as_array

HAS_FUSED_KERNELS = torch.backends.cpu.get_cpu_capability() in ("AVX2", "AVX512")


def create_tensors(dtype):
    tensors = [torch.randn(size) for size in (3, 4099, adam.TASK_BYTES + 37)]
    tensors[1][:4] = torch.tensor([0.0, -0.0, -math.inf, 1e-40])
    tensors.append(torch.randn(70, 90).t())
    tensors.append(torch.randn(16, 32, 3, 3).to(memory_format=torch.channels_last))
    return [tensor.to(dtype) for tensor in tensors]


def create_overlapping_tensors(dtype):
    tensor = torch.randn(10_000).to(dtype)
    return [tensor[:6000], tensor[4000:], tensor[2000:8000]]


def train_state(context, dtype, create=create_tensors, name="AdamW", **options):
    torch.manual_seed(0)
    parameters = list(map(nn.Parameter, create(dtype)))
    optimizer = getattr(optim, name)(parameters, **options)
    for step in range(3):
        for index, parameter in enumerate(parameters):
            # The squares range from underflow to overflow.
            magnitudes = torch.empty_like(parameter).uniform_(-60, 50).exp()
            parameter.grad = None if index == step else torch.randn_like(parameter) * magnitudes
        with context():
            optimizer.step()
    tensors = [t for p in parameters for t in (p, *optimizer.state[p].values())]
    if dtype == torch.bfloat16:  # torch's vector and scalar loops encode NaN differently.
        tensors = [tensor.masked_fill(tensor.isnan(), math.nan) for tensor in tensors]
    return [hash(view_as_array(tensor).tobytes()) for tensor in tensors]


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
@pytest.mark.parametrize(
    ("options", "is_native"),
    [
        ({}, True),
        ({"name": "Adam"}, True),
        ({"lr": 1, "betas": (0.51, 0.0), "eps": 0.3, "weight_decay": 0.7}, True),
        ({"lr": 0.0}, True),
        ({"betas": (0.5, 0.9)}, False),
        ({"name": "Adam", "weight_decay": 0.1}, False),
        ({"amsgrad": True}, False),
        ({"maximize": True}, False),
        ({"lr": torch.tensor(0.1)}, False),
        ({"create": create_overlapping_tensors}, False),
    ],
)
def test_state_equals_torchs(dtype, options, is_native, monkeypatch):
    expected = train_state(ExactSquareRoots, dtype, **options)
    train_state(replace_square_roots, dtype, create_overlapping_tensors)  # Runs the probe.
    calls, step_adam = [], adam.step_adam
    monkeypatch.setattr(adam, "step_adam", lambda *task: calls.append(step_adam(*task)))
    assert train_state(replace_square_roots, dtype, **options) == expected
    if HAS_FUSED_KERNELS:
        assert bool(calls) == is_native


def test_small_float32_tensors_equal_torchs_in_one_call(monkeypatch):
    def create_small_tensors(dtype):
        tensors = [torch.randn(size) for size in range(1, 70)]
        for tensor in tensors[::3]:
            tensor[-1], tensor[0] = math.nan, -math.inf
        return [*tensors, torch.randn(()), torch.randn(1, 5).t(), torch.randn(3, 1, 2)]

    expected = train_state(ExactSquareRoots, torch.float32, create_small_tensors)
    train_state(replace_square_roots, torch.float32, create_overlapping_tensors)  # Runs the probe.
    calls, step_adam = [], adam.step_adam
    monkeypatch.setattr(adam, "step_adam", lambda *task: calls.append(step_adam(*task)))
    assert train_state(replace_square_roots, torch.float32, create_small_tensors) == expected
    assert len(calls) == 3 * HAS_FUSED_KERNELS


@pytest.fixture
def mesh(monkeypatch):
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo")
    distributed.init_process_group("gloo", store=distributed.HashStore(), rank=0, world_size=1)
    yield distributed.device_mesh.init_device_mesh("cpu", (1,))
    distributed.destroy_process_group()


def train_shards(context, mesh, dtype, placement, gradient_placement):
    torch.manual_seed(0)
    tensors = [*create_tensors(dtype), torch.empty(0, 3, dtype=dtype)]
    parameters = [nn.Parameter(DTensor.from_local(t, mesh, [placement])) for t in tensors]
    optimizer = optim.AdamW(parameters, foreach=False)
    for _ in range(3):
        for parameter, tensor in zip(parameters, tensors, strict=True):
            gradient = torch.randn_like(tensor) * torch.empty_like(tensor).uniform_(-60, 50).exp()
            parameter.grad = DTensor.from_local(gradient, mesh, [gradient_placement])
        versions = [parameter._version for parameter in parameters]
        with context():
            optimizer.step()
        assert all(p._version > version for p, version in zip(parameters, versions, strict=True))
    states = (t for p in parameters for t in (p, *optimizer.state[p].values()))
    return [hash(view_as_array(tensor).tobytes()) for tensor in states]


@pytest.mark.parametrize(
    ("dtype", "placements", "is_native"),
    [
        (torch.float32, (Shard(0), Shard(0)), True),
        (torch.float32, (Replicate(), Replicate()), True),
        (torch.float32, (Replicate(), Partial()), False),
        (torch.bfloat16, (Shard(0), Shard(0)), False),
    ],
)
def test_shards_equal_torchs(mesh, dtype, placements, is_native, monkeypatch):
    expected = train_shards(ExactSquareRoots, mesh, dtype, *placements)
    train_state(replace_square_roots, dtype, create_overlapping_tensors)  # Runs the probe.
    calls, step_adam = [], adam.step_adam
    monkeypatch.setattr(adam, "step_adam", lambda *task: calls.append(step_adam(*task)))
    assert train_shards(replace_square_roots, mesh, dtype, *placements) == expected
    if HAS_FUSED_KERNELS:
        assert bool(calls) == is_native


def test_probe_rejects_a_reference_that_differs_in_one_bit():
    def step_differently(parameters, *lists, **options):
        original(parameters, *lists, **options)
        parameters[0].view(torch.int32)[-1] ^= 1

    original = pytest.importorskip("torch.optim.adam")._single_tensor_adam
    with replace_square_roots():
        assert not adam.matches_reference(step_differently, torch.float32)


def test_autograd_detects_a_graph_from_before_the_step():
    parameter = nn.Parameter(torch.ones(5))
    loss = parameter.square().sum()
    loss.backward(retain_graph=True)
    with replace_square_roots():
        optim.AdamW([parameter]).step()
    with pytest.raises(RuntimeError, match="modified by an inplace operation"):
        loss.backward()

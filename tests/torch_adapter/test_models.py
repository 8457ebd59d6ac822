"""Buffers, memory formats, tied and frozen weights, missing gradients and clipping."""

import copy
import math
import subprocess
import sys

import pytest
import torch
from jobs.known_issues import BrokenPromiseError, mark_known_issue
from torch import nn, optim
from torch_adapter.local_member import LocalMember, assert_plain_equivalence
from torch_adapter.test_differential import Program

from epochfence import ConfigurationError
from epochfence.torch import Replica


class ImageModel(nn.Module):
    def __init__(self):
        super().__init__()
        self.frozen = nn.Conv2d(3, 48, 1).requires_grad_(False)
        self.large, self.tied = nn.Conv2d(48, 48, 3), nn.Conv2d(48, 48, 3)
        self.tied.weight = self.large.weight
        self.norm, self.small, self.dropout = nn.BatchNorm2d(48), nn.Conv2d(48, 2, 2), nn.Dropout()
        self.register_buffer("minimum", torch.tensor(math.inf))
        self.register_buffer("small_mask", torch.full((3,), -math.inf))
        self.register_buffer("large_mask", torch.full((300, 300), -math.inf).triu())
        self.register_buffer("large_counts", torch.zeros(70_000, dtype=torch.int64))
        self.register_buffer("cache", torch.zeros(0), persistent=False)

    def forward(self, images):
        self.minimum = torch.minimum(self.minimum, images.min())
        self.large_counts[torch.randint(70_000, ())] += 1
        self.cache = torch.zeros(len(self.cache) + 1)
        return self.small(self.dropout(self.norm(self.tied(self.large(self.frozen(images))))))


def create_member(model, max_grad_norm=None):
    return LocalMember((model, optim.SGD(model.parameters(), lr=1.0), None), max_grad_norm)


@pytest.mark.parametrize("dtype", [torch.float32, torch.float64, torch.bfloat16], ids=str)
@pytest.mark.parametrize("memory_format", [torch.contiguous_format, torch.channels_last], ids=str)
def test_accumulated_steps_equal_plain_training(memory_format, dtype):
    def create_objects():
        model = ImageModel().to(dtype, memory_format=memory_format)
        return model, optim.AdamW(model.parameters()), None

    def accumulate_gradients(model, _):
        for images in torch.randn(2, 2, 3, 7, 7, dtype=dtype):
            model(images).square().mean().backward()

    assert_plain_equivalence(create_objects, accumulate_gradients)


class ScriptedProgram(Program):
    def configure_objects(self):
        self.model[1] = torch.jit.script(nn.Sequential(self.model[1], nn.ReLU()))


@pytest.mark.filterwarnings("ignore::DeprecationWarning", "ignore::FutureWarning")
def test_torchscript_submodule_is_refused_until_it_is_declared(tmp_path):
    with pytest.raises(ConfigurationError, match=r"derived_attributes=\['model.1.\*'\]"):
        ScriptedProgram().run_job(tmp_path, 2, derived_attributes=["model.1.training"])
    ScriptedProgram().run_job(tmp_path, 2, derived_attributes=["model.1.*"])
    actual = ScriptedProgram().run_job(tmp_path, 4, derived_attributes=["model.1.*"])
    torch.testing.assert_close(actual, ScriptedProgram().run_plain(4), rtol=0, atol=0)


@mark_known_issue("no check sees the attributes of a TorchScript module")
@pytest.mark.filterwarnings("ignore::DeprecationWarning", "ignore::FutureWarning")
def test_model_with_a_torchscript_submodule_resumes(tmp_path):
    try:
        ScriptedProgram().run_job(tmp_path, 2)
    except ConfigurationError as error:
        assert "TorchScript hides the attributes" in str(error)
        raise BrokenPromiseError(error) from error
    actual = ScriptedProgram().run_job(tmp_path, 4)
    torch.testing.assert_close(actual, ScriptedProgram().run_plain(4), rtol=0, atol=0)


class ObservedProgram(Program):
    def configure_objects(self):
        observer = self.model.observer = torch.ao.quantization.PerChannelMinMaxObserver()
        observer.register_forward_pre_hook(lambda _, inputs: inputs[0].view(2, 1))


@pytest.mark.filterwarnings("ignore::DeprecationWarning", "ignore::FutureWarning")
def test_observer_that_resizes_its_buffers_is_refused_with_a_remedy(tmp_path):
    with pytest.raises(ConfigurationError, match=r"MinMaxObserver resizes.*one forward pass"):
        ObservedProgram().run_job(tmp_path / "refused", 2)
    (program := ObservedProgram()).model(torch.ones(3))
    program.run_job(tmp_path / "calibrated", 2)


def test_complex_and_sparse_gradients():
    def create_objects():
        model = nn.ModuleList(
            [nn.Embedding(9, 2, sparse=True), nn.Linear(2, 2, dtype=torch.cfloat)]
        )
        return model, optim.SGD(model.parameters(), lr=0.5), None

    def compute_gradients(model, batch_index):
        model[1](model[0](torch.tensor([batch_index % 9])) * 1j).abs().sum().backward()

    assert_plain_equivalence(create_objects, compute_gradients)


def test_two_groups_average_buffers_and_missing_gradients():
    model = nn.ModuleList([nn.BatchNorm1d(3), nn.BatchNorm1d(3)])
    members = [create_member(copy.deepcopy(model)) for _ in range(2)]
    inputs = torch.randn(2, 5, 3)
    gradients = [
        members[0].compute_gradients(lambda model: model[0](inputs[0]).sum().backward()),
        members[1].compute_gradients(lambda model: model[1](model[0](inputs[1])).sum().backward()),
    ]
    for member in members:
        member.apply_mean(*gradients)
        member.state.load_objects()
        shared, exclusive = member.model
        torch.testing.assert_close(shared.running_mean, 0.1 * inputs.mean((0, 1)))
        assert shared.num_batches_tracked == exclusive.num_batches_tracked == 1
        assert exclusive.bias.tolist() == [-2.5] * 3
    assert members[0].get_checksum() == members[1].get_checksum()


@pytest.mark.parametrize(("max_grad_norm", "scale"), [(0.1, 1), (1e6, 1), (0.1, 1e25)])
def test_clipping_equals_clip_grad_norm(max_grad_norm, scale):
    def compute_gradients(model):
        torch.manual_seed(1)
        (model(torch.randn(2, 3, 7, 7)).square().mean() * scale).backward()

    plain = ImageModel()
    member = create_member(copy.deepcopy(plain), max_grad_norm)
    member.run_step(compute_gradients)
    compute_gradients(plain)
    plain.double()  # The squares overflow float32 at the largest scale.
    norm = nn.utils.clip_grad_norm_(plain.parameters(), max_grad_norm)
    optim.SGD(plain.parameters(), lr=1.0).step()
    assert member.state.gradient_norm == pytest.approx(norm.item(), rel=1e-6)
    torch.testing.assert_close(list(member.model.parameters()), list(plain.float().parameters()))


@pytest.mark.parametrize(
    ("modify_model", "message"),
    [
        (lambda model: model.small.weight.detach().zero_(), "'small.weight' was modified"),
        (lambda model: model.small.double(), "'small.weight' was modified or reallocated"),
        (lambda model: setattr(model, "small", nn.Conv2d(48, 2, 2)), "'small.weight' was added"),
        (lambda model: model.add_module("adapter", nn.Linear(2, 2)), "'adapter.weight' was added"),
        (lambda model: delattr(model, "frozen"), "'frozen.weight' was added, removed"),
        (lambda model: model.load_state_dict(model.state_dict(), assign=True), "or replaced"),
        (lambda model: model.frozen.bias.requires_grad_().sum().backward(), "'frozen.bias' has a"),
        (lambda model: model.large_mask.zero_(), "'large_mask' has more than"),
        (lambda model: setattr(model, "minimum", torch.zeros(2)), "'minimum' changed from"),
    ],
)
def test_change_that_cannot_be_replayed_is_refused(modify_model, message):
    member = create_member(ImageModel())
    member.run_step(lambda model: model(torch.randn(2, 3, 7, 7)).sum().backward())
    modify_model(member.model)
    with pytest.raises(ConfigurationError, match=message):
        member.state.collect_contribution()


@pytest.mark.parametrize(
    ("create_model", "keywords", "message"),
    [
        (lambda: nn.Linear(2, 2, device="meta"), {}, "is on device meta"),
        (lambda: nn.LazyLinear(2), {}, "'weight' is uninitialized"),
        (lambda: nn.Linear(2, 2).requires_grad_(False), {}, "no parameter with requires_grad"),
        (lambda: nn.Linear(2, 2), {"group_size": 2}, "would train different models"),
        (lambda: nn.Linear(2, 2), {"max_grad_norm": 0}, "max_grad_norm=0"),
    ],
)
def test_invalid_arguments_are_refused(create_model, keywords, message):
    model = create_model()
    with pytest.raises(ConfigurationError, match=message):
        Replica(model, optim.SGD(model.parameters()), quorum="127.0.0.1:1", group=0, **keywords)


def test_optimizer_of_another_model_is_refused():
    with pytest.raises(ConfigurationError, match="2 parameters of the optimizer are not in"):
        LocalMember((nn.Linear(2, 2), optim.SGD(nn.Linear(2, 2).parameters()), None))


def test_only_the_adapter_needs_torch():
    program = (
        "import sys; sys.modules['torch'] = None\n"
        "from epochfence import Replica; print('core imported')\n"
        "import epochfence.torch"
    )
    result = subprocess.run([sys.executable, "-c", program], capture_output=True, text=True)
    assert result.stdout == "core imported\n"
    assert "epochfence.torch needs PyTorch" in result.stderr


def test_hugging_face_model_equals_plain_training():
    transformers = pytest.importorskip("transformers")
    config = transformers.GPT2Config(vocab_size=50, n_positions=8, n_embd=8, n_layer=1, n_head=2)

    def create_objects():
        model = transformers.GPT2LMHeadModel(config)
        optimizer = optim.AdamW(model.parameters())
        return model, optimizer, transformers.get_linear_schedule_with_warmup(optimizer, 2, 10)

    def compute_gradients(model, _):
        inputs = torch.randint(50, (2, 8))
        model(input_ids=inputs, labels=inputs).loss.backward()

    assert_plain_equivalence(create_objects, compute_gradients)

"""Parameters that a step does not use, and parameters that are in no optimizer."""

import math

import pytest
import torch
from frameworks.script_job import ScriptJob
from frameworks.test_accelerate_scripts import Training
from frameworks.test_lightning_scripts import Module, fit_module
from frameworks.test_trainer_scripts import Model, create_trainer

from epochfence import ConfigurationError


class TaskHeads(torch.nn.Module):
    """Heads 0 and 1 alternate. Head 2 is first used in step 8, and head 3 never."""

    def __init__(self, is_sparse=False):
        super().__init__()
        create_head = torch.nn.Embedding.from_pretrained
        self.heads = torch.nn.ModuleList(
            create_head(torch.ones(2, 1), freeze=False, sparse=is_sparse) for _ in range(4)
        )
        self.register_buffer("step_count", torch.tensor(0))

    def forward(self):
        self.step_count += 1
        index = 2 if self.step_count == 8 else int(self.step_count % 2)
        return self.heads[index](torch.tensor([0])).sum()

    def create_optimizer(self):
        if self.heads[0].sparse:
            return torch.optim.SparseAdam(self.parameters(), lr=0.1)
        return torch.optim.SGD(self.parameters(), lr=0.1, weight_decay=0.5)

    def list_weights(self):
        return torch.nn.utils.parameters_to_vector(self.parameters()).tolist()


def train_accelerate_heads(script, set_to_none, is_sparse=False):
    training = Training(script)
    heads = training.accelerator.prepare(TaskHeads(is_sparse))
    optimizer = training.accelerator.prepare(heads.create_optimizer())
    for _ in training.iter_epochs(2):
        for _ in training.loader:
            training.accelerator.backward(heads())
            optimizer.step()
            (heads if set_to_none else optimizer).zero_grad(set_to_none=set_to_none)
            training.optimizers[0].step()
    return heads.list_weights()


def train_lightning_heads(script, set_to_none):
    class HeadsModule(Module):
        def training_step(self, batch, _):
            return self.heads()

        def configure_optimizers(self):
            return self.heads.create_optimizer()

        def optimizer_zero_grad(self, epoch, batch_index, optimizer):
            optimizer.zero_grad(set_to_none=set_to_none)

    module = HeadsModule()
    module.heads = TaskHeads()
    sample_count = 10 if script.group is None else 20
    fit_module(script, module, sample_count, max_epochs=2, enable_checkpointing=False)
    return module.heads.list_weights()


@pytest.mark.parametrize("set_to_none", [False, True])
@pytest.mark.parametrize("function", [train_accelerate_heads, train_lightning_heads])
def test_unused_parameters_equal_a_plain_loop_after_kills(tmp_path, function, set_to_none):
    job = ScriptJob(tmp_path, function, group_count=2)
    expected = pytest.approx(job.run_plain(set_to_none=set_to_none))
    assert job.run_groups(kill_steps=(5, 10, 13), set_to_none=set_to_none) == [expected] * 2


@pytest.mark.parametrize("function", [train_accelerate_heads, train_lightning_heads])
def test_rollback_removes_the_zero_gradient_of_an_abandoned_step(tmp_path, function):
    job = ScriptJob(tmp_path, function, group_count=2, retention_interval=0.01)
    expected = pytest.approx(job.run_plain(set_to_none=False))
    assert job.run_groups(rollback=(9, range(1, 7)), set_to_none=False) == [expected] * 2


def test_zero_gradient_of_a_sparse_parameter_is_sparse(tmp_path):
    job = ScriptJob(tmp_path, train_accelerate_heads)
    keywords = {"set_to_none": False, "is_sparse": True}
    assert job.run_groups(kill_steps=(5,), **keywords) == [pytest.approx(job.run_plain(**keywords))]


def train_with_duplicate_parameter(script, is_frozen):
    training = Training(script)
    unused = training.model.unused = torch.nn.Parameter(torch.ones(1), requires_grad=not is_frozen)
    with pytest.warns(UserWarning, match="duplicate parameters"):
        optimizer = torch.optim.SGD([unused, unused], lr=0.1, weight_decay=0.5)
    optimizers = [training.accelerator.prepare(optimizer), *training.optimizers]
    for _ in training.iter_epochs(1):
        for batch in training.loader:
            training.accelerator.backward(-training.model(batch).mean())
            for optimizer in optimizers:
                optimizer.step()
                optimizer.zero_grad()
    return unused.item()


@pytest.mark.parametrize("is_frozen", [False, True])
def test_unused_parameter_that_an_optimizer_lists_twice_is_skipped(tmp_path, is_frozen):
    job = ScriptJob(tmp_path, train_with_duplicate_parameter)
    assert job.run_groups(is_frozen=is_frozen) == [1.0]


def clip_with_accelerate(script, max_norm, is_frozen=False, is_listed=True, is_cleared=True):
    training = Training(script)
    accelerator, model, (optimizer,) = training.accelerator, training.model, training.optimizers
    model.bias = torch.nn.Parameter(torch.zeros(1), requires_grad=not is_frozen)
    try:
        for _ in training.iter_epochs(1):
            for batch in training.loader:
                accelerator.backward(-model(batch).mean())
                parameters = model.parameters() if is_listed else [model.weight]
                accelerator.clip_grad_norm_(parameters, max_norm)
                optimizer.step()
                (model if is_cleared else optimizer).zero_grad()
    except ConfigurationError as error:
        return training.weight, str(error)
    return training.weight, ""


def clip_with_trainer(script, max_norm, is_frozen=False):
    class BiasedModel(Model):
        def forward(self, labels):
            return {"loss": -self.weight - self.bias}

    model = BiasedModel()
    model.bias = torch.nn.Parameter(torch.zeros(()), requires_grad=not is_frozen)
    trainer = create_trainer(script, model, num_train_epochs=1, max_grad_norm=max_norm)
    trainer.optimizer = torch.optim.SGD([model.weight], lr=1.0)
    try:
        trainer.train()
    except ConfigurationError as error:
        return model.weight.item(), str(error)
    return model.weight.item(), ""


@pytest.mark.parametrize(
    ("function", "keywords", "step_count"),
    [
        (clip_with_trainer, {"max_norm": 1.2}, 0),
        (clip_with_accelerate, {"max_norm": 1.2}, 0),
        (clip_with_accelerate, {"max_norm": 5, "is_cleared": False}, 1),
    ],
)
def test_clipping_by_an_unreduced_gradient_is_refused(tmp_path, function, keywords, step_count):
    ((weight, message),) = ScriptJob(tmp_path, function).run_groups(**keywords)
    assert "'bias', which is in no optimizer" in message
    assert "requires_grad=False" in message
    assert weight == step_count


@pytest.mark.parametrize(
    ("function", "keywords"),
    [
        (clip_with_trainer, {"max_norm": 0.5, "is_frozen": True}),
        (clip_with_trainer, {"max_norm": 1.5}),
        (clip_with_accelerate, {"max_norm": 1.5}),
        (clip_with_accelerate, {"max_norm": 0.5, "is_listed": False, "is_cleared": False}),
        (clip_with_accelerate, {"max_norm": math.inf, "is_cleared": False}),
    ],
)
def test_clipping_that_needs_no_unreduced_gradient_is_allowed(tmp_path, function, keywords):
    job = ScriptJob(tmp_path, function)
    assert job.run_groups(kill_steps=(4,), **keywords) == [pytest.approx(job.run_plain(**keywords))]

"""Known issues in which a framework's program gets one group's value, or is refused."""

import pytest
import torch
from frameworks.script_job import ScriptJob
from frameworks.test_accelerate_scripts import Training
from frameworks.test_trainer_scripts import Model, create_trainer
from jobs.known_issues import check_promise, mark_known_issue, parametrize_trigger
from torch.utils.data import DataLoader

from epochfence import ConfigurationError


def gather_in_evaluation(script, name):
    training = Training(script)
    accelerator = training.accelerator
    training.loader.dataset.copy_(torch.arange(20.0)[:, None])
    validation = accelerator.prepare(DataLoader(torch.ones(2), 2))
    for _ in training.iter_epochs(1):
        for batch in training.loader:
            accelerator.backward(loss := -training.model(batch).mean())
            training.optimizers[0].step()
            training.model.zero_grad()
        for samples in validation:
            choices = {"samples": samples, "batch": batch, "loss": loss.detach(), "sum": batch + 1}
            try:
                values = accelerator.gather_for_metrics(choices[name])
            except ConfigurationError as error:
                return str(error)
    return values.tolist()


@parametrize_trigger("name", "samples", "sum", "a computed tensor does not show its origin")
def test_gathered_value_is_equal_in_all_groups(tmp_path, name):
    first, second = ScriptJob(tmp_path, gather_in_evaluation, 2).run_groups(name=name)
    check_promise(first == second, (first, second))
    assert name != "samples" or first == [1, 1]


@pytest.mark.parametrize("name", ["batch", "loss"])
def test_gathering_a_training_tensor_in_an_evaluation_is_refused(tmp_path, name):
    first, second = ScriptJob(tmp_path, gather_in_evaluation, 2).run_groups(name=name)
    assert first == second and "read accelerator.mean_loss" in first


def draw_in_evaluation(script, position):
    """Return the evaluation's last random number, and those of the last step's micro-batches."""
    training = Training(script, step_count=4, gradient_accumulation_steps=2)
    accelerator, numbers = training.accelerator, {}
    validation = accelerator.prepare(DataLoader(torch.ones(1)))

    def evaluate_model():
        for _ in zip(validation, validation, strict=True):
            numbers["evaluation"] = torch.rand(()).item()

    for _ in training.iter_epochs(1):
        for batch in training.loader:
            with accelerator.accumulate(training.model):
                if position == "before the batch" and not accelerator.sync_gradients:
                    training.model.eval()
                    evaluate_model()
                    training.model.train()
                numbers[str(accelerator.sync_gradients)] = torch.rand(()).item()
                accelerator.backward(-training.model(batch).mean())
                training.optimizers[0].step()
                training.optimizers[0].zero_grad()
            if position == ("after the step" if accelerator.sync_gradients else "inside the step"):
                evaluate_model()
    return numbers.pop("evaluation"), [*numbers.values()]


@pytest.mark.parametrize(
    "position",
    [
        "after the step",
        pytest.param("inside the step", marks=mark_known_issue("it has its batch's generators")),
        pytest.param("before the batch", marks=mark_known_issue("it has its batch's generators")),
    ],
)
def test_accelerate_evaluation_draws_equal_numbers_in_all_groups(tmp_path, position):
    first, second = ScriptJob(tmp_path, draw_in_evaluation, 2).run_groups(position=position)
    assert len({*first[1], *second[1]}) == 4
    check_promise(first[0] == second[0], (first, second))


def draw_auxiliary_batches(script):
    training = Training(script, step_count=4, gradient_accumulation_steps=2)
    accelerator, model, indexes = training.accelerator, training.model, []
    unlabeled = accelerator.prepare(DataLoader(range(100_000), shuffle=True))
    for _ in training.iter_epochs(1):
        for batch in training.loader:
            with accelerator.accumulate(model):
                model.eval()
                indexes.append(next(iter(unlabeled)).item())
                model.train()
                accelerator.backward(-model(batch).mean())
                training.optimizers[0].step()
                training.optimizers[0].zero_grad()
    return indexes[-2:]


def test_auxiliary_loader_in_eval_mode_gives_each_micro_batch_another_sample(tmp_path):
    first, second = ScriptJob(tmp_path, draw_auxiliary_batches, 2).run_groups()
    assert len({*first, *second}) == 4


def train_loss_module(script, is_submodule):
    model, loss = Model(), torch.nn.Linear(1, 1)
    trainer = create_trainer(script, model, num_train_epochs=1)
    trainer.optimizer = torch.optim.SGD([*model.parameters(), *loss.parameters()])
    if is_submodule:
        model.loss = loss
    try:
        trainer.train()
    except ConfigurationError as error:
        return str(error)
    return None


@parametrize_trigger("is_submodule", True, False, "the state has only the model's parameters")
def test_trainer_trains_a_loss_with_parameters(tmp_path, is_submodule):
    (error,) = ScriptJob(tmp_path, train_loss_module).run_groups(is_submodule=is_submodule)
    assert error is None or "a submodule of the model" in error
    check_promise(error is None, error)


def restore_cached_weight(script, is_assigned):
    """An 8-bit layer of bitsandbytes assigns its cached copy of a frozen weight on a CPU."""

    def assign_weight(*_):
        if is_assigned:
            model.frozen.data = cached

    model, cached = Model(), torch.ones(2)
    model.frozen = torch.nn.Parameter(cached.clone(), requires_grad=False)
    model.register_forward_pre_hook(assign_weight)
    try:
        create_trainer(script, model, num_train_epochs=1).train()
    except ConfigurationError as error:
        return str(error)
    return None


@parametrize_trigger("is_assigned", False, True, "a parameter's address must not change")
def test_layer_may_assign_an_equal_copy_of_its_frozen_weight(tmp_path, is_assigned):
    (error,) = ScriptJob(tmp_path, restore_cached_weight).run_groups(is_assigned=is_assigned)
    assert error is None or "modified or reallocated" in error
    check_promise(error is None, error)

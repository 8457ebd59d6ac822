"""Known issues in which a framework's program gets one group's value, or is refused."""

import torch
from frameworks.script_job import ScriptJob
from frameworks.test_accelerate_scripts import Training
from frameworks.test_trainer_scripts import Model, create_trainer
from jobs.known_issues import check_promise, parametrize_trigger
from torch.utils.data import DataLoader

from epochfence import ConfigurationError


def gather_in_evaluation(script, is_training_value):
    training = Training(script)
    accelerator = training.accelerator
    training.loader.dataset.copy_(torch.arange(20.0)[:, None])
    validation = accelerator.prepare(DataLoader(torch.ones(2), 2))
    for _ in training.iter_epochs(1):
        for batch in training.loader:
            accelerator.backward(-training.model(batch).mean())
            training.optimizers[0].step()
            training.model.zero_grad()
        for samples in validation:
            values = accelerator.gather_for_metrics(batch if is_training_value else samples)
    return values.tolist()


@parametrize_trigger("is_training_value", False, True, "a tensor does not show its origin")
def test_gathered_value_is_equal_in_all_groups(tmp_path, is_training_value):
    job = ScriptJob(tmp_path, gather_in_evaluation, 2)
    first, second = job.run_groups(is_training_value=is_training_value)
    check_promise(first == second, (first, second))


def draw_in_evaluation(script, is_inside_step):
    training = Training(script, step_count=4, gradient_accumulation_steps=2)
    accelerator = training.accelerator
    validation = accelerator.prepare(DataLoader(torch.ones(1)))
    for _ in training.iter_epochs(1):
        for batch in training.loader:
            with accelerator.accumulate(training.model):
                accelerator.backward(-training.model(batch).mean())
                training.optimizers[0].step()
                training.optimizers[0].zero_grad()
            if accelerator.sync_gradients != is_inside_step:
                for _ in validation:
                    number = torch.rand(()).item()
    return number


@parametrize_trigger("is_inside_step", False, True, "it continues the generators of its own batch")
def test_accelerate_evaluation_draws_equal_numbers_in_all_groups(tmp_path, is_inside_step):
    first, second = ScriptJob(tmp_path, draw_in_evaluation, 2).run_groups(
        is_inside_step=is_inside_step
    )
    check_promise(first == second, (first, second))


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

"""Known issues in which a framework's program gets one group's value, or is refused."""

import torch
from frameworks.script_job import ScriptJob
from frameworks.test_accelerate_scripts import Training
from frameworks.test_lightning_scripts import Module, fit_module
from frameworks.test_trainer_scripts import Model, create_trainer
from jobs.known_issues import check_promise, parametrize_trigger
from lightning.pytorch.callbacks import LambdaCallback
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


def train_without_schedule(script, eval_strategy):
    options = {"optim": "schedule_free_adamw", "max_steps": 12, "eval_strategy": eval_strategy}
    options |= {"save_strategy": "no", "load_best_model_at_end": False}
    try:
        create_trainer(script, Model(), **options).train()
    except ConfigurationError as error:
        return str(error)
    return None


@parametrize_trigger("eval_strategy", "no", "epoch", "eval() counts as a write of the weights")
def test_trainer_evaluates_with_a_schedule_free_optimizer(tmp_path, eval_strategy):
    (error,) = ScriptJob(tmp_path, train_without_schedule).run_groups(eval_strategy=eval_strategy)
    assert error is None or "unsaved change" in error
    check_promise(error is None, error)


def encode_transferred_batches(script, has_start_hook):
    class EncodingModule(Module):
        def on_after_batch_transfer(self, batch, _):
            return self.encoder(batch)

    module = EncodingModule()
    module.encoder = torch.nn.Linear(1, 1).requires_grad_(False)
    callbacks = [LambdaCallback(on_train_batch_start=lambda *_: None)] * has_start_hook
    try:
        fit_module(script, module, max_steps=2, callbacks=callbacks, enable_checkpointing=False)
    except ConfigurationError as error:
        return str(error)
    return None


@parametrize_trigger("has_start_hook", False, True, "the start hook's guard opens too early")
def test_lightning_batch_transfer_may_run_a_frozen_encoder(tmp_path, has_start_hook):
    job = ScriptJob(tmp_path, encode_transferred_batches)
    (error,) = job.run_groups(has_start_hook=has_start_hook)
    assert error is None or "on_train_batch_start reads the weights" in error
    check_promise(error is None, error)

"""An optimizer's step hook that reads the framework's counters gives equal results in a replay."""

import pytest
import torch
from frameworks.script_job import ScriptJob
from frameworks.test_accelerate_scripts import Training
from frameworks.test_lightning_scripts import Module, fit_module
from frameworks.test_trainer_scripts import Model, create_trainer


def accumulate_in_hook(optimizer, model, read_counter):
    def add_counter(*_):
        model.total.add_(read_counter())

    optimizer.register_step_post_hook(add_counter)
    return optimizer


def train_accelerate(script):
    training = Training(script)
    training.model.register_buffer("total", torch.zeros(()))
    optimizer, accelerator = training.optimizers[0].optimizer, training.accelerator
    accumulate_in_hook(optimizer, training.model, lambda: accelerator.completed_steps)
    for _ in training.iter_epochs(2):
        training.run_epoch()
    return training.model.total.item()


def train_lightning(script):
    class HookModule(Module):
        def configure_optimizers(self):
            optimizer = super().configure_optimizers()
            return accumulate_in_hook(
                optimizer, self, lambda: self.global_step + self.current_epoch
            )

    (module := HookModule()).register_buffer("total", torch.zeros(()))
    fit_module(script, module, max_epochs=2)
    return module.total.item()


def train_transformers(script):
    def read_counters():
        return trainer.state.global_step + int(trainer.state.epoch)

    (model := Model()).register_buffer("total", torch.zeros(()))
    trainer = create_trainer(script, model, num_train_epochs=2, load_best_model_at_end=False)
    accumulate_in_hook(trainer.create_optimizer(), model, read_counters)
    trainer.train()
    return model.total.item()


@pytest.mark.parametrize("function", [train_accelerate, train_lightning, train_transformers])
def test_replayed_step_hook_reads_the_counters_of_its_step(tmp_path, function):
    job = ScriptJob(tmp_path, function, checkpoint_interval=100)
    expected = sum(range(20)) if function is train_accelerate else job.run_plain()
    assert job.run_groups(kill_steps=(15,)) == [expected]

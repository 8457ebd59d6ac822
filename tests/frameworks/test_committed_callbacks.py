"""A step's callbacks run once, and only after that step is saved."""

import pytest
import torch
import transformers
from frameworks.script_job import ScriptJob, roll_back_during_update
from frameworks.test_accelerate_scripts import Training
from frameworks.test_lightning_scripts import Module, fit_module
from frameworks.test_trainer_scripts import Model, create_trainer
from lightning.pytorch.callbacks import LambdaCallback


def train_lightning(script, inject_fault, record_weight):
    inject_fault((module := Module()).weight)
    callback = LambdaCallback(on_train_batch_end=lambda *_: record_weight(module.weight.item()))
    fit_module(script, module, max_steps=4, callbacks=[callback])


def train_transformers(script, inject_fault, record_weight):
    class RecordingCallback(transformers.TrainerCallback):
        def on_step_end(self, *_, model, **__):
            record_weight(model.weight.item())

    trainer = create_trainer(script, model := Model(), max_steps=4, load_best_model_at_end=False)
    inject_fault(model.weight)
    trainer.add_callback(RecordingCallback)
    trainer.train()


def train_accelerate(script, inject_fault, record_weight):
    def record_applied_step(_):
        if training.accelerator.sync_gradients:
            record_weight(training.weight)

    training = Training(script, step_count=4)
    inject_fault(training.model.weight)
    for _ in training.iter_epochs(1):
        training.run_epoch(run_after_step=record_applied_step)


def undo_third_update(weight):
    roll_back_during_update(weight, 3)


def reject_third_gradient(weight):
    factors = [torch.nan]
    weight.register_hook(lambda grad: grad * (factors.pop() if factors and weight == 2 else 1))


def list_callback_weights(script, framework, fault):
    weights = []
    globals()[f"train_{framework}"](script, globals()[fault], weights.append)
    return weights


@pytest.mark.parametrize("framework", ["lightning", "transformers", "accelerate"])
@pytest.mark.parametrize(
    ("fault", "is_speculative", "expected"),
    [
        ("undo_third_update", False, [1, 2, 1, 2, 3, 4]),
        ("undo_third_update", True, [1, 2, 3, 1, 2, 3, 4]),
        ("reject_third_gradient", False, [1, 2, 3, 4]),
    ],
)
def test_callback_sees_each_saved_step_once(tmp_path, framework, fault, is_speculative, expected):
    job = ScriptJob(tmp_path, list_callback_weights)
    results = job.run_groups(is_speculative=is_speculative, framework=framework, fault=fault)
    assert results == [expected]

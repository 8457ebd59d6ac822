"""A start hook that a restarted process repeats draws the random numbers of its first call."""

import json
import random
from pathlib import Path

import numpy as np
import pytest
import torch
import transformers
from frameworks import test_accelerate_scripts, test_lightning_scripts, test_trainer_scripts
from frameworks.script_job import ScriptJob


def record_draws(hook_name, index):
    draws = [torch.rand(()).item(), random.random(), np.random.rand()]
    with Path("draws.jsonl").open("a") as file:
        print(json.dumps([f"{hook_name} {index}", draws]), file=file)


def train_accelerate(script):
    training = test_accelerate_scripts.Training(script)
    for epoch in training.iter_epochs(2):
        record_draws("epoch", epoch)
        training.run_epoch()


def train_lightning(script):
    module = test_lightning_scripts.Module()
    module.on_train_epoch_start = lambda: record_draws("epoch", module.current_epoch)
    test_lightning_scripts.fit_module(script, module, max_epochs=2)


def train_transformers(script):
    class Callback(transformers.TrainerCallback):
        def on_epoch_begin(self, args, state, control, **_):
            record_draws("epoch", round(state.epoch))

        def on_step_begin(self, args, state, control, **_):
            record_draws("step", state.global_step)

    model = test_trainer_scripts.Model()
    trainer = test_trainer_scripts.create_trainer(script, model, num_train_epochs=2)
    trainer.add_callback(Callback())
    trainer.train()


@pytest.mark.parametrize("function", [train_accelerate, train_lightning, train_transformers])
def test_repeated_start_hook_draws_the_same_numbers(tmp_path, function):
    ScriptJob(tmp_path, function).run_groups(kill_steps=(4, 14))
    calls = [json.loads(line) for line in (tmp_path / "draws.jsonl").read_text().splitlines()]
    first_draws = dict(reversed(calls))
    assert [name for name, _ in calls].count("epoch 1") >= 2
    assert [name for name, draws in calls if draws != first_draws[name]] == []
    assert first_draws["epoch 0"] != first_draws["epoch 1"]

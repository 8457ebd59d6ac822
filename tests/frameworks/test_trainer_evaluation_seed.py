"""An evaluation between two micro-batches draws the same random numbers in all groups."""

import torch
import transformers
from frameworks.script_job import ScriptJob
from frameworks.test_trainer_scripts import Model, create_trainer


def evaluate_inside_steps(script):
    class Callback(transformers.TrainerCallback):
        def on_substep_end(self, args, state, control, **_):
            losses[state.global_step] = trainer.evaluate()["eval_loss"]

    losses, model = {}, Model(lambda _: torch.rand(()))
    trainer = create_trainer(script, model, max_steps=2, gradient_accumulation_steps=2)
    trainer.add_callback(Callback())
    trainer.train()
    return losses


def test_evaluation_inside_a_step_is_equal_in_all_groups(tmp_path):
    first, second = ScriptJob(tmp_path, evaluate_inside_steps, 2).run_groups()
    assert first == second and first["0"] != first["1"]

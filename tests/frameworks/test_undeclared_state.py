"""The warm-up check refuses a resume of a framework's program whose steps change an attribute."""

import pytest
import torch
import transformers
from frameworks import test_accelerate_scripts, test_lightning_scripts, test_trainer_scripts
from frameworks.script_job import ScriptJob
from lightning.pytorch.callbacks import LambdaCallback

from epochfence.errors import ProgramRefusedError
from epochfence.torch import Replica


def train_model(script, framework, step_count):
    """Return the final weight, or the message of the refusal."""

    def scale_gradient(gradient):
        model.temperature *= 0.9
        return gradient * model.temperature

    if framework == "lightning":
        model = test_lightning_scripts.Module()
    else:
        model = test_trainer_scripts.Model()
    model.temperature = 1.0
    model.weight.register_hook(scale_gradient)
    try:
        if framework == "lightning":
            test_lightning_scripts.fit_module(script, model, max_steps=step_count)
        else:
            test_trainer_scripts.create_trainer(script, model, max_steps=step_count).train()
    except ProgramRefusedError as error:
        return str(error)
    return model.weight.item()


def train_with_accelerate(script):
    training, temperatures = test_accelerate_scripts.Training(script), [1.0]

    def scale_gradient(gradient):
        temperatures.append(temperatures[-1] * 0.9)
        return gradient * temperatures[-1]

    next(training.model.parameters()).register_hook(scale_gradient)
    try:
        for _ in training.iter_epochs(1):
            training.run_epoch()
    except ProgramRefusedError as error:
        return str(error)
    return training.weight


def test_accelerate_resume_with_annealed_variable_is_refused(tmp_path):
    (result,) = ScriptJob(tmp_path, train_with_accelerate).run_groups(kill_steps=(3,))
    assert "undeclared state" in result


@pytest.mark.parametrize("framework", ["lightning", "transformers"])
def test_resume_with_annealed_attribute_is_refused(tmp_path, framework):
    job = ScriptJob(tmp_path, train_model)
    (result,) = job.run_groups(kill_steps=(3,), framework=framework, step_count=8)
    assert "undeclared state" in result


def set_temperature_in_callback(script, framework, is_derived):
    """A framework's warm-up skips the callback, which assigns the initial value after step 3."""

    def set_temperature(step_index):
        if step_index == 1:
            model.best_score = 0.9
        if step_index == 2 or is_derived:
            model.temperature = 0.5 if step_index == 2 else 1.0

    class TrainerCallback(transformers.TrainerCallback):
        def on_step_end(self, args, state, control, **_):
            set_temperature(state.global_step)

    if framework == "lightning":
        model = test_lightning_scripts.Module()
    else:
        model = test_trainer_scripts.Model()
    model.temperature, model.best_score = 1.0, 0.0
    model.weight.register_hook(lambda gradient: gradient * model.temperature)
    try:
        if framework == "lightning":
            callback = LambdaCallback(
                on_train_batch_end=lambda trainer, *_: set_temperature(trainer.global_step)
            )
            test_lightning_scripts.fit_module(script, model, max_steps=8, callbacks=[callback])
        else:
            trainer = test_trainer_scripts.create_trainer(script, model, max_steps=8)
            trainer.add_callback(TrainerCallback)
            trainer.train()
    except ProgramRefusedError as error:
        return str(error)
    return model.weight.item()


@pytest.mark.parametrize("is_derived", [False, True])
@pytest.mark.parametrize("framework", ["lightning", "transformers"])
def test_callback_must_assign_an_attribute_in_every_step(tmp_path, framework, is_derived):
    job = ScriptJob(tmp_path, set_temperature_in_callback)
    keywords = {"framework": framework, "is_derived": is_derived}
    (result,) = job.run_groups(kill_steps=(3,), **keywords)
    if is_derived:
        assert result == job.run_plain(**keywords)
    else:
        assert "model.temperature is 0.5 in the job" in result and "best_score" not in result


def train_with_dynamic_rotary_table(script):
    """A long sample rescales the table, and the next short one resets it."""
    torch.manual_seed(0)
    configuration = transformers.LlamaConfig(
        vocab_size=32,
        hidden_size=16,
        intermediate_size=16,
        num_hidden_layers=1,
        num_attention_heads=2,
        max_position_embeddings=8,
        initializer_range=0.5,
        rope_parameters={"rope_type": "dynamic", "factor": 4.0, "rope_theta": 10000.0},
    )
    model = transformers.LlamaForCausalLM(configuration)
    optimizer = torch.optim.SGD(model.parameters(), 0.01)

    def run_backward(step_index):
        tokens = torch.arange(24 if step_index == 3 else 6)[None]
        model(tokens, labels=tokens, output_hidden_states=step_index == 2).loss.backward()

    if script.group is None:
        for step_index in range(1, 6):
            run_backward(step_index)
            optimizer.step()
            optimizer.zero_grad()
    else:
        with Replica(model, optimizer, on_saved=script.options["on_saved"]) as replica:
            for step in replica.iter_steps(5):
                run_backward(step.index)
                replica.submit_gradients()
    return model.lm_head.weight.tolist()


def test_resume_with_another_rotary_table_equals_the_plain_loop(tmp_path):
    job = ScriptJob(tmp_path, train_with_dynamic_rotary_table)
    assert job.run_groups(kill_steps=(3,)) == [job.run_plain()]

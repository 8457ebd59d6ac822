"""A framework's program is refused if its steps depend on undeclared state, and only then."""

import pytest
import torch
import transformers
from frameworks import (
    programs,
    test_accelerate_scripts,
    test_lightning_scripts,
    test_trainer_scripts,
)
from frameworks.script_job import ScriptJob
from jobs.known_issues import check_promise, mark_known_issue, parametrize_trigger
from lightning.pytorch.callbacks import LambdaCallback

from epochfence.errors import ConfigurationError, ProgramRefusedError
from epochfence.torch import Replica
from epochfence.torch.checks.module_scan import ModuleScanner
from epochfence.torch.checks.variables import SavedObjects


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


def test_accelerate_job_with_annealed_variable_is_refused(tmp_path):
    (result,) = ScriptJob(tmp_path, train_with_accelerate).run_groups(kill_steps=(3,))
    assert "undeclared state" in result


@pytest.mark.parametrize("framework", ["lightning", "transformers"])
def test_job_with_annealed_attribute_is_refused(tmp_path, framework):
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
    except ConfigurationError as error:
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
        assert "has changed model.temperature, which" in result


def run_framework(script, framework, hooks, derived_attributes=()):
    """Return the final weight, or the message of the refusal."""
    hooks, options = HOOKS[hooks], {"derived_attributes": derived_attributes}

    def call_hook(name, *arguments):
        return hooks.get(name, lambda *_: None)(model, *arguments)

    def scale_gradient(gradient):
        call_hook("batch")
        return gradient * model.temperature * model.settings["scale"] * vars(model).get("factor", 1)

    class TrainerCallback(transformers.TrainerCallback):
        def on_epoch_begin(self, args, state, control, **_):
            call_hook("epoch_start", state.global_step // 4)

        def on_step_begin(self, args, state, control, **_):
            call_hook("step_start", state.global_step)

        def on_step_end(self, args, state, control, **_):
            call_hook("step_end")

        def on_epoch_end(self, args, state, control, **_):
            call_hook("epoch_end")

    if framework == "accelerate":
        training = test_accelerate_scripts.Training(script, step_count=4, options=options)
        model = training.model
    elif framework == "lightning":
        model = test_lightning_scripts.Module()
    else:
        model = test_trainer_scripts.Model()
    model.temperature, model.count, model.outputs = 1.0, 0, []
    model.settings = {"scale": 1.0}
    model.weight.register_hook(scale_gradient)
    try:
        if framework == "accelerate":
            for epoch in training.iter_epochs(3):
                call_hook("epoch_start", epoch)
                training.run_epoch(run_after_step=lambda _: call_hook("step_end"))
                call_hook("epoch_end")
        elif framework == "lightning":
            callback = LambdaCallback(
                on_train_epoch_start=lambda job, _: call_hook("epoch_start", job.current_epoch),
                on_train_batch_end=lambda *_: call_hook("step_end"),
                on_train_epoch_end=lambda *_: call_hook("epoch_end"),
            )
            keywords = {"options": options, "max_epochs": 3, "callbacks": [callback]}
            test_lightning_scripts.fit_module(script, model, 4, **keywords)
        else:
            samples = ({"labels": 0.0},) * 4
            keywords = {"num_train_epochs": 3, "load_best_model_at_end": False}
            trainer = test_trainer_scripts.create_trainer(
                script, model, samples, options, **keywords
            )
            trainer.add_callback(TrainerCallback)
            trainer.train()
    except (ConfigurationError, ProgramRefusedError) as error:
        return str(error)
    return model.weight.item()


def assign_temperature(model, epoch):
    model.temperature = 0.5 if epoch else 1.0


def count_calls(model, *_):
    model.count = model.count + 1


def derive_temperature_from_count(model, *_):
    count_calls(model)
    model.temperature = 1 / model.count


def report_outputs(model):
    print(max(model.outputs, default=0))
    model.outputs.clear()


def assign_nested_scale(model, index):
    model.settings["scale"], model.temperature = 0.5 ** (index % 3), 1 + index % 2


def decay_nested_scale(model, index):
    model.settings["scale"] *= 0.5 if index else 1


def assign_nested_scale_once(model, index):
    if index == 1:
        model.settings["scale"] = 0.5


def assign_step_temperature(model, step_index):
    model.temperature = 0.5 ** (step_index % 3)


def assign_metrics(model):
    model.metrics, model.count = {"weight": model.weight.item()}, max(model.count, 1)


def assign_aliased_factor(model, index=3):
    if index >= 3:
        model.factor = torch.tensor(0.5**index)


HOOKS = {
    "unread metrics": {"epoch_end": assign_metrics},
    "aliased change": {"epoch_end": assign_aliased_factor},
    "aliased step schedule": {"step_start": assign_aliased_factor},
    "nested epoch schedule": {"epoch_start": assign_nested_scale},
    "nested step schedule": {"step_start": assign_nested_scale},
    "nested epoch decay": {"epoch_start": decay_nested_scale},
    "nested step decay": {"step_start": decay_nested_scale},
    "nested in one epoch": {"epoch_start": assign_nested_scale_once},
    "nested in one step": {"step_start": assign_nested_scale_once},
    "nested from a count": {
        "batch": lambda model: model.weight.item() > 0 and count_calls(model),
        "step_start": lambda model, index: assign_nested_scale(model, model.count + index),
    },
    "step schedule": {"step_start": assign_step_temperature},
    "logged step schedule": {
        "step_start": assign_step_temperature,
        "step_end": lambda model: print(model.temperature),
    },
    "schedule and statistics": {
        "epoch_start": assign_temperature,
        "batch": lambda model: (count_calls(model), model.outputs.append(1)),
        "epoch_end": report_outputs,
    },
    "one epoch": {"epoch_start": lambda model, epoch: epoch == 1 and assign_temperature(model, 1)},
    "counted steps": {"step_end": derive_temperature_from_count},
}
each_framework = pytest.mark.parametrize("framework", ["accelerate", "lightning", "transformers"])


@each_framework
def test_epoch_schedule_and_statistics_resume_inside_an_epoch(tmp_path, framework):
    job = ScriptJob(tmp_path, run_framework)
    keywords = {"framework": framework, "hooks": "schedule and statistics"}
    assert job.run_groups(kill_steps=(4, 6), **keywords) == [job.run_plain(**keywords)] == [8.0]


@each_framework
@pytest.mark.parametrize("hooks", ["unread metrics", "aliased change"])
def test_kill_in_the_step_after_a_first_change_refuses_only_an_effect(tmp_path, framework, hooks):
    job, keywords = ScriptJob(tmp_path, run_framework), {"framework": framework, "hooks": hooks}
    (result,) = job.run_groups(kill_steps=(5,), **keywords)
    if hooks == "unread metrics":
        assert result == job.run_plain(**keywords)
    else:
        assert "has changed model.factor, which" in result


@each_framework
@pytest.mark.parametrize("hooks", ["one epoch", "counted steps"])
def test_hook_that_a_restart_does_not_repeat_is_refused(tmp_path, framework, hooks):
    job = ScriptJob(tmp_path, run_framework)
    (result,) = job.run_groups(framework=framework, hooks=hooks)
    assert "undeclared state" in result


@pytest.mark.parametrize(
    ("framework", "hooks"),
    [
        ("transformers", "logged step schedule"),
        ("transformers", "aliased step schedule"),
        ("transformers", "nested step schedule"),
        ("transformers", "nested epoch schedule"),
        ("lightning", "nested epoch schedule"),
        pytest.param(
            "accelerate", "nested epoch schedule", marks=mark_known_issue("no trial repeats it")
        ),
    ],
)
def test_schedule_in_a_start_hook_equals_the_plain_result(tmp_path, framework, hooks):
    job, keywords = ScriptJob(tmp_path, run_framework), {"framework": framework, "hooks": hooks}
    (result,) = job.run_groups(kill_steps=(2, 5, 8), **keywords)
    check_promise("undeclared state" not in str(result), result)
    assert result == job.run_plain(**keywords)


def test_first_assignment_of_a_start_hook_holds_for_a_list_of_batches(tmp_path):
    job = ScriptJob(tmp_path, run_framework, batches_per_step=2)
    (result,) = job.run_groups(framework="transformers", hooks="step schedule")
    assert not isinstance(result, str), result


@pytest.mark.parametrize(
    ("framework", "hooks", "kill_step"),
    [
        ("transformers", "nested step decay", 2),
        ("transformers", "nested in one step", 2),
        ("transformers", "nested from a count", 2),
        ("transformers", "nested epoch decay", 8),
        ("lightning", "nested epoch decay", 6),
        ("lightning", "nested in one epoch", 8),
    ],
)
def test_nested_value_that_a_start_hook_inherits_is_refused(tmp_path, framework, hooks, kill_step):
    job = ScriptJob(tmp_path, run_framework)
    (result,) = job.run_groups(kill_steps=(kill_step,), framework=framework, hooks=hooks)
    assert "undeclared state" in result


def assign_with_counting_callback(script):
    """Return the calls that the callback has counted."""

    class CountingCallback(transformers.TrainerCallback):
        def __init__(self):
            self.step_indexes = []

        def on_step_begin(self, args, state, control, **_):
            self.step_indexes.append(state.global_step)
            model.settings["scale"] = torch.rand(()).item()

    model, callback = test_trainer_scripts.Model(), CountingCallback()
    model.settings = {"scale": 1.0}
    model.weight.register_hook(lambda gradient: gradient * model.settings["scale"])
    trainer = test_trainer_scripts.create_trainer(script, model, max_steps=5)
    trainer.add_callback(callback)
    trainer.train()
    return callback.step_indexes


def test_trial_of_a_start_hook_leaves_no_change_in_its_callback(tmp_path):
    assert ScriptJob(tmp_path, assign_with_counting_callback).run_groups() == [[*range(5)]]


@each_framework
def test_declaration_reaches_the_replica(tmp_path, framework):
    job, keywords = (
        ScriptJob(tmp_path, run_framework),
        {"framework": framework, "hooks": "one epoch"},
    )
    assert job.run_groups(derived_attributes=["model.temperature"], **keywords) == [8.0]


def train_with_dynamic_rotary_table(script, long_steps=(2, 4), hidden_state_step=4):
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
        tokens = torch.arange(24 if step_index in long_steps else 6)[None]
        has_hidden_states = step_index == hidden_state_step
        model(tokens, labels=tokens, output_hidden_states=has_hidden_states).loss.backward()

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
    assert job.run_groups(kill_steps=(4,)) == [job.run_plain()]


def train_with_one_long_sequence(script):
    try:
        return train_with_dynamic_rotary_table(script, long_steps=(3,), hidden_state_step=2)
    except ConfigurationError as error:
        assert "has missed that change" in str(error)
        return "refused"


@parametrize_trigger("kill_step", 4, 3, "no trial has tested the first change of the table")
def test_resume_after_the_first_long_sequence_equals_the_plain_loop(tmp_path, kill_step):
    job = ScriptJob(tmp_path, train_with_one_long_sequence)
    (result,) = job.run_groups(kill_steps=(kill_step,))
    check_promise(result != "refused")
    assert result == job.run_plain()


def test_save_pretrained_makes_no_attribute_dirty(tmp_path):
    model = programs.Run(tmp_path).create_model()
    scanner = ModuleScanner(model, SavedObjects(model.parameters()))
    model.save_pretrained(tmp_path)
    assert model.config.architectures and not scanner.find_dirty_paths()
    model.config.attention_dropout = 0.5
    assert "model.config" in scanner.find_dirty_paths()

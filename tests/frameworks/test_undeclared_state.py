"""The warm-up check refuses a resume of a framework's program whose model anneals an attribute."""

import pytest
from frameworks import test_accelerate_scripts, test_lightning_scripts, test_trainer_scripts
from frameworks.script_job import ScriptJob

from epochfence.errors import ProgramRefusedError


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

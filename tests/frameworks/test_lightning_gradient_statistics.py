"""A callback's saved state has what it read from the gradients after each step."""

import lightning
from frameworks.script_job import ScriptJob
from frameworks.test_lightning_scripts import Module, fit_module
from jobs.known_issues import check_promise, parametrize_trigger


def record_gradients(script):
    class GradientCallback(lightning.Callback):
        def __init__(self):
            self.gradients = []

        def on_train_batch_end(self, trainer, module, *_):
            self.gradients.append(module.weight.grad.item())

        def state_dict(self):
            return {"gradients": list(self.gradients)}

        def load_state_dict(self, state):
            self.gradients = list(state.get("gradients", ()))

    fit_module(script, Module(), max_epochs=1, callbacks=[callback := GradientCallback()])
    return callback.gradients


@parametrize_trigger("kill_steps", (), (4,), "a repeated hook sees zero gradients")
def test_recorded_gradients_survive_a_kill(tmp_path, kill_steps):
    (gradients,) = ScriptJob(tmp_path, record_gradients).run_groups(kill_steps=kill_steps)
    assert len(gradients) == 10
    check_promise(gradients == [-1] * 10, gradients)

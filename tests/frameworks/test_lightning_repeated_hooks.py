"""Hooks that a resume repeats, and that assign a module attribute for the following steps."""

import lightning
from frameworks.script_job import ScriptJob
from frameworks.test_lightning_scripts import Module, fit_module
from jobs.known_issues import check_promise, mark_known_issue


class AnnealingCallback(lightning.Callback):
    scale = 1.0

    def on_train_epoch_start(self, _, module):
        module.scale = self.scale = self.scale / 2

    def state_dict(self):
        return {"scale": self.scale}

    def load_state_dict(self, state):
        self.scale = state["scale"]


class PreviousLossCallback(lightning.Callback):
    def on_train_batch_end(self, _, module, outputs, *__):
        module.scale = 1 / (1 + abs(outputs["loss"].item()))


class ScaledModule(Module):
    scale = 1.0

    def training_step(self, batch, _):
        return -self.weight * self.scale


def train_scaled_module(script, is_annealed, max_steps):
    callback, module = (
        AnnealingCallback() if is_annealed else PreviousLossCallback(),
        ScaledModule(),
    )
    fit_module(script, module, 4, callbacks=[callback], max_steps=max_steps)
    return module.weight.item()


def check_resume(directory, **keywords):
    job = ScriptJob(directory, train_scaled_module)
    job.run_groups(max_steps=6, **keywords)
    (weight,) = job.run_groups(max_steps=8, **keywords)
    check_promise(weight == job.run_plain(max_steps=8, **keywords), weight)


@mark_known_issue("the repeated hook gets the callback's state of the saved step")
def test_resume_applies_the_change_of_an_epoch_start_once(tmp_path):
    check_resume(tmp_path, is_annealed=True)


@mark_known_issue("the repeated hook gets the loss of a dry run")
def test_resume_restores_an_attribute_that_derives_from_the_previous_loss(tmp_path):
    check_resume(tmp_path, is_annealed=False)

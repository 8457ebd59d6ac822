"""A Lightning validation that runs between two micro-batches of a step."""

import torch
from frameworks.script_job import ScriptJob
from frameworks.test_lightning_scripts import Module, fit_module
from lightning.pytorch.callbacks import ModelCheckpoint

from epochfence import ConfigurationError


def halve_buffer(script, is_trained=False):
    class ScalingModule(Module):
        def training_step(self, batch, _):
            self.count += 1
            self.scale += is_trained
            return -self.weight * self.scale.item()

        def on_validation_epoch_end(self):
            self.scale *= 0.5

    module = ScalingModule(lambda weight: abs(weight))
    module.register_buffer("scale", torch.ones(()))
    module.register_buffer("count", torch.zeros(()))
    callback = ModelCheckpoint("output", monitor="error")
    arguments = {"accumulate_grad_batches": 4, "val_check_interval": 1, "callbacks": callback}
    try:
        fit_module(script, module, 12, max_epochs=1, **arguments)
    except ConfigurationError as error:
        return module.weight.item(), str(error)
    best_scale = torch.load(callback.best_model_path)["state_dict"]["scale"].item()
    return {name: value.item() for name, value in module.state_dict().items()}, best_scale


def test_write_to_a_buffer_reaches_training_and_the_checkpoint(tmp_path):
    job = ScriptJob(tmp_path, halve_buffer)
    assert job.run_groups(kill_steps=(2,)) == [job.run_plain()]


def test_write_to_a_buffer_that_the_micro_batches_have_changed_is_refused(tmp_path):
    ((weight, message),) = ScriptJob(tmp_path, halve_buffer).run_groups(is_trained=True)
    assert weight == 0
    assert "buffer 'scale' changed in the micro-batches" in message


def draw_random_numbers(script):
    class NoisyModule(Module):
        def training_step(self, batch, batch_index):
            training[batch_index] = torch.rand(()).item()
            return -self.weight

        def validation_step(self, batch, _):
            validation[self.trainer.fit_loop.epoch_loop.batch_idx] = torch.rand(()).item()

    training, validation = {}, {}
    arguments = {"accumulate_grad_batches": 2, "val_check_interval": 1}
    fit_module(script, NoisyModule(), 12, max_epochs=1, **arguments)
    return training, validation


def test_groups_validate_with_equal_random_numbers_and_train_with_their_own(tmp_path):
    first, second = ScriptJob(tmp_path, draw_random_numbers, 2).run_groups()
    assert first[1] == second[1]
    assert len({*first[1].values()}) == 6
    assert len({*first[0].values(), *second[0].values()}) == 12

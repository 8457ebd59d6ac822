"""A member's heartbeats declare its time in callbacks, and none of its time in a computation."""

import lightning
import pytest
import transformers
from frameworks.script_job import ScriptJob
from frameworks.test_accelerate_scripts import Training
from frameworks.test_lightning_scripts import Module, fit_module
from frameworks.test_trainer_scripts import Model, create_trainer

OPTIONS = {"evaluation_timeout": 1e6}


def record_exemption(exemptions, name, loop):
    if loop and loop.step and loop.completed_index:
        heartbeat = loop.replica._core._executor.create_heartbeat()
        seconds = {"callback": heartbeat.callback_seconds, "extension": heartbeat.extension_seconds}
        exemptions[name] = max((kind for kind in seconds if seconds[kind] > 1e5), default=None)


def run_trainer(script):
    def create_hook(name):
        return lambda *_, **__: record_exemption(exemptions, name, trainer._loop)

    exemptions, model, callback = {}, Model(), transformers.TrainerCallback()
    model.register_forward_hook(create_hook("forward"))
    for name in ("on_step_begin", "on_step_end", "on_epoch_begin", "on_epoch_end"):
        setattr(callback, name, create_hook(name))
    arguments = {"eval_strategy": "no", "save_strategy": "no", "load_best_model_at_end": False}
    trainer = create_trainer(script, model, options=OPTIONS, num_train_epochs=2, **arguments)
    trainer.add_callback(callback)
    trainer.train()
    return exemptions


def run_lightning(script):
    def create_hook(name):
        return lambda *_: record_exemption(exemptions, name, module.trainer.strategy._driver.loop)

    exemptions, module = {}, Module()
    module.observe_batch = create_hook("forward")
    hooks = {name: create_hook(name) for name in ("on_train_batch_start", "on_train_batch_end")}
    callbacks = [lightning.pytorch.callbacks.LambdaCallback(**hooks)]
    arguments = {"max_steps": 4, "enable_checkpointing": False, "accumulate_grad_batches": 2}
    fit_module(script, module, options=OPTIONS, callbacks=callbacks, **arguments)
    return exemptions


def run_accelerate(script):
    def create_hook(name):
        return lambda *_: record_exemption(exemptions, name, training.accelerator._driver.loop)

    exemptions, training = {}, Training(script, options=OPTIONS)
    for _ in training.iter_epochs(1):
        training.run_epoch(create_hook("forward"), create_hook("epilogue"))
    return exemptions


@pytest.mark.parametrize(
    ("function", "callbacks"),
    [
        (run_trainer, ["on_step_begin", "on_step_end", "on_epoch_begin", "on_epoch_end"]),
        (run_lightning, ["on_train_batch_start", "on_train_batch_end"]),
        (run_accelerate, ["epilogue"]),
    ],
)
def test_only_callbacks_are_exempt_from_the_job_wide_limit(tmp_path, function, callbacks):
    expected = dict.fromkeys(callbacks, "callback")
    assert ScriptJob(tmp_path, function).run_groups() == [{"forward": None, **expected}]

"""What Lightning's DDP does across processes has the same result in a job, or is refused."""

from contextlib import nullcontext
from functools import partial

import lightning
import pytest
import torch
from frameworks.script_job import ScriptJob
from frameworks.test_lightning_scripts import Module, fit_module
from lightning.pytorch.callbacks import EarlyStopping, ModelCheckpoint, Timer

from epochfence import ConfigurationError
from epochfence.frameworks.gradient_guard import guard_backward_passes

COLLECTIVE_NAMES = ["all_gather", "reduce", "broadcast", "reduce_boolean_decision"]


def fit_or_describe_refusal(script, module, **arguments):
    try:
        return fit_module(script, module, **{"max_epochs": 1} | arguments).global_step
    except ConfigurationError as error:
        return f"weight {module.weight.item():.0f}: {error}"


def call_collectives(script, local_collectives):
    class CollectiveModule(Module):
        def call_each_collective(self, phase):
            assert self.trainer.log_dir
            for name in COLLECTIVE_NAMES:
                try:
                    assert getattr(self.trainer.strategy, name)(self.weight) is self.weight
                except ConfigurationError as error:
                    assert f"{name} in {phase}" in str(error)
                    refused_calls.add(f"{name} in {phase}")

        def observe_batch(self, batch):
            self.call_each_collective("training")

        def on_validation_epoch_end(self):
            self.call_each_collective("a validation")

        def test_step(self, *_):
            self.call_each_collective("a test")

    refused_calls, options = set(), {"local_collectives": local_collectives}
    callbacks = [Timer({"days": 1}), EarlyStopping("error"), ModelCheckpoint(monitor="error")]
    module = CollectiveModule()
    trainer = fit_module(script, module, options=options, max_epochs=2, callbacks=callbacks)
    trainer.test(module, torch.utils.data.DataLoader([0]))
    return sorted(refused_calls)


@pytest.mark.parametrize("local_collectives", [False, True])
def test_collectives_of_the_program_need_a_declaration(tmp_path, local_collectives):
    job = ScriptJob(tmp_path, call_collectives, 2)
    calls = [f"{name} in training" for name in COLLECTIVE_NAMES]
    calls += ["all_gather in a validation", "reduce in a validation"]
    expected = [] if local_collectives else sorted(calls)
    assert job.run_groups(local_collectives=local_collectives) == [expected] * 2


def synchronize_norms(script, has_layer):
    module = Module()
    module.norm = torch.nn.SyncBatchNorm(1) if has_layer else torch.nn.BatchNorm1d(1)
    return fit_or_describe_refusal(script, module, sync_batchnorm=not has_layer)


@pytest.mark.parametrize(("has_layer", "feature"), [(False, "sync_batchnorm"), (True, "SyncBatch")])
def test_synchronized_norm_is_refused_with_several_contributors(tmp_path, has_layer, feature):
    job = ScriptJob(tmp_path, synchronize_norms, batches_per_step=2)
    (message,) = job.run_groups(has_layer=has_layer)
    assert f"weight 0: EpochfenceStrategy does not support {feature}" in message


def test_synchronized_norm_is_accepted_with_one_contributor(tmp_path):
    assert ScriptJob(tmp_path, synchronize_norms).run_groups(has_layer=False) == [10]


def override_backward(script, clips_gradient):
    class BackwardModule(Module):
        def backward(self, loss):
            loss.backward()
            if clips_gradient:
                torch.nn.utils.clip_grad_norm_(self.parameters(), 0.5)

    return fit_or_describe_refusal(script, BackwardModule())


def test_backward_override_may_not_edit_the_gradient(tmp_path):
    job = ScriptJob(tmp_path, override_backward, batches_per_step=2)
    (message,) = job.run_groups(clips_gradient=True)
    assert "weight 0: the gradient of 'weight' changed after backward()" in message
    assert job.run_groups(clips_gradient=False) == [5]


@pytest.mark.parametrize("factor", [1, 2])
def test_edit_between_two_backward_passes_is_refused(factor):
    model = torch.nn.Linear(1, 1)
    refusal = pytest.raises(ConfigurationError, match="'bias' changed after backward")
    with nullcontext() if factor == 1 else refusal, guard_backward_passes(model):
        model(torch.ones(1)).backward()
        model.bias.grad *= factor
        model(torch.ones(1)).backward()
    assert not model.bias._backward_hooks


def define_checkpoint_hook(script, is_callback, stateless_checkpoint_hooks):
    class LoadingOwner(lightning.Callback if is_callback else Module):
        def on_load_checkpoint(self, *_):
            pass

    options = {"stateless_checkpoint_hooks": stateless_checkpoint_hooks}
    fit = partial(fit_or_describe_refusal, script, options=options)
    return fit(Module(), callbacks=LoadingOwner()) if is_callback else fit(LoadingOwner())


@pytest.mark.parametrize("is_callback", [False, True])
def test_checkpoint_hook_needs_a_declaration(tmp_path, is_callback):
    run_groups = partial(
        ScriptJob(tmp_path, define_checkpoint_hook).run_groups, is_callback=is_callback
    )
    (message,) = run_groups(stateless_checkpoint_hooks=False)
    assert "does not support LoadingOwner.on_load_checkpoint" in message
    assert run_groups(stateless_checkpoint_hooks=True) == [10]

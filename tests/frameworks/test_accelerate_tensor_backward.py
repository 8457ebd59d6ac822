"""Scripts that call `loss.backward()` instead of `accelerator.backward(loss)`."""

from pathlib import Path

import pytest
import torch
from frameworks.script_job import ScriptJob, wait_for_file
from frameworks.test_accelerate_scripts import Training
from torch.utils.checkpoint import checkpoint

from epochfence import ConfigurationError


def step_on_sync_gradients(script):
    training = Training(script, 16, gradient_accumulation_steps=4)
    accelerator, model, (optimizer,) = training.accelerator, training.model, training.optimizers
    for _ in training.iter_epochs(1):
        for index, batch in enumerate(training.loader):
            model(batch).mean().backward()
            if index % 4 == 3 if script.group is None else accelerator.sync_gradients:
                optimizer.step()
                model.zero_grad()
    return training.weight


def test_sync_gradients_is_true_only_after_the_last_backward_pass(tmp_path):
    job = ScriptJob(tmp_path, step_on_sync_gradients)
    assert job.run_groups() == [job.run_plain()]


def discard_gradient_before_accumulate(script):
    training = Training(script, 16, gradient_accumulation_steps=4)
    accelerator, model, (optimizer,) = training.accelerator, training.model, training.optimizers
    for _ in training.iter_epochs(1):
        for batch in training.loader:
            model(batch).mean().backward()
            optimizer.zero_grad()
            with accelerator.accumulate(model):
                model(batch).mean().backward()
                optimizer.step()
    return training.weight


def test_backward_pass_before_accumulate_does_not_disable_zero_grad(tmp_path):
    job = ScriptJob(tmp_path, discard_gradient_before_accumulate, 2)
    assert job.run_groups() == [job.run_plain()] * 2


def wait_for_other_group(script):
    """A refusal must not precede the other group's first batch."""
    if script.group is not None:
        Path(f"joined-{script.group}").touch()
        wait_for_file(f"joined-{1 - script.group}")


def train_with_tensor_backward(script, variant):
    training = Training(script, 3, optimizer_count=2)
    model, (weight_optimizer, bias_optimizer) = training.model, training.optimizers

    def halve_gradient(parameter):
        parameter.grad /= 2

    try:
        for _ in training.iter_epochs(1):
            for batch in training.loader:
                wait_for_other_group(script)
                if variant == "gradient_hook":
                    with model.weight.register_post_accumulate_grad_hook(halve_gradient):
                        model(batch).mean().backward()
                else:
                    model(batch).mean().backward()
                if variant == "reentrant":
                    model(checkpoint(model, model(batch), use_reentrant=True)).mean().backward()
                if variant == "local_clipping":
                    torch.nn.utils.clip_grad_norm_(model.parameters(), 0.5)
                weight_optimizer.step()
                weight_optimizer.zero_grad()
                if variant == "stepped_parameter":
                    model(batch).square().mean().backward()
                if variant == "unstepped_parameter":
                    model.bias.sum().backward()
                bias_optimizer.step()
                model.zero_grad()
    except ConfigurationError as error:
        return str(error)
    return [parameter.item() for parameter in model.parameters()]


@pytest.mark.parametrize(
    ("variant", "message"),
    [("local_clipping", "changed after backward()"), ("stepped_parameter", "must precede")],
)
def test_gradient_that_differs_from_ddp_is_refused(tmp_path, variant, message):
    results = ScriptJob(tmp_path, train_with_tensor_backward, 2).run_groups(variant=variant)
    assert [message in result for result in results] == [True, True]


@pytest.mark.parametrize("variant", ["gradient_hook", "reentrant", "unstepped_parameter"])
def test_changes_by_a_backward_pass_are_not_refused(tmp_path, variant):
    job = ScriptJob(tmp_path, train_with_tensor_backward, 2)
    assert job.run_groups(variant=variant) == [job.run_plain(variant=variant)] * 2


def run_two_backward_passes(script, uses_tensor_method, clips_gradient):
    training = Training(script, 1)
    accelerator, model, (optimizer,) = training.accelerator, training.model, training.optimizers
    run_backward = torch.Tensor.backward if uses_tensor_method else accelerator.backward
    try:
        for _ in training.iter_epochs(1):
            for batch in training.loader:
                wait_for_other_group(script)
                run_backward(model(batch).mean() + 1)
                if clips_gradient:
                    torch.nn.utils.clip_grad_norm_(model.parameters(), 0.5)
                run_backward(model(batch).mean() + 2)
                optimizer.step()
        return accelerator.mean_loss
    except ConfigurationError as error:
        return str(error)


@pytest.mark.parametrize("uses_tensor_method", [False, True])
def test_mean_loss_covers_the_backward_pass_or_is_refused(tmp_path, uses_tensor_method):
    job = ScriptJob(tmp_path, run_two_backward_passes, 2)
    losses = job.run_groups(uses_tensor_method=uses_tensor_method, clips_gradient=False)
    if uses_tensor_method:
        assert ["call accelerator.backward(loss)" in str(loss) for loss in losses] == [True, True]
    else:
        assert losses == [3, 3]


@pytest.mark.parametrize("uses_tensor_method", [False, True])
def test_edit_between_backward_passes_is_refused(tmp_path, uses_tensor_method):
    job = ScriptJob(tmp_path, run_two_backward_passes, 2)
    result, _ = job.run_groups(uses_tensor_method=uses_tensor_method, clips_gradient=True)
    assert "changed after backward()" in str(result)

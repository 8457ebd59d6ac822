"""Accumulation keeps the micro-batches that plain Accelerate keeps, wherever `zero_grad` is."""

from contextlib import nullcontext

import pytest
import torch
from frameworks.script_job import ScriptJob
from frameworks.test_accelerate_scripts import SavedValues, Training


def accumulate_gradients(script, position, omits_accumulate=False):
    training, saved = Training(script, 16, gradient_accumulation_steps=4), SavedValues(sync_count=0)
    accelerator, model, (optimizer,) = training.accelerator, training.model, training.optimizers
    scheduler = accelerator.prepare(torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.5))
    accelerator.register_for_checkpointing(saved)
    for _ in training.iter_epochs(2):
        for batch in training.loader:
            if position == "before_accumulate":
                optimizer.zero_grad()
            if position == "if_sync_gradients" and accelerator.sync_gradients:
                model.zero_grad()
            with nullcontext() if omits_accumulate else accelerator.accumulate(model):
                if position == "before_backward":
                    optimizer.zero_grad()
                accelerator.backward(-model(batch).mean())
                optimizer.step()
                scheduler.step()
            if position == "after_step":
                optimizer.zero_grad()
            saved.sync_count += accelerator.sync_gradients
    return training.weight, saved.sync_count


@pytest.mark.parametrize(
    ("position", "omits_accumulate"),
    [
        ("before_accumulate", False),
        ("if_sync_gradients", False),
        ("before_backward", False),
        ("after_step", False),
        ("after_step", True),
    ],
)
def test_accumulation_equals_a_plain_loop_after_kills(tmp_path, position, omits_accumulate):
    job = ScriptJob(tmp_path, accumulate_gradients)
    results = job.run_groups(
        kill_steps=(2, 4), position=position, omits_accumulate=omits_accumulate
    )
    assert results == [job.run_plain(position=position)]


def count_sync_flags(script, loop_kind):
    training = Training(script, 16, gradient_accumulation_steps=4)
    accelerator, model, (optimizer,) = training.accelerator, training.model, training.optimizers
    sync_count = 0
    for _ in training.iter_epochs(1):
        for index, batch in enumerate(training.loader):
            if loop_kind == "manual":
                model(batch).mean().backward()
                if index % 4 == 3:
                    sync_count += accelerator.sync_gradients
                    optimizer.step()
                continue
            if loop_kind == "continue" and index % 4 == 0:
                continue
            if accelerator.sync_gradients:
                sync_count += 1
                if loop_kind == "penalty":
                    accelerator.backward(model(batch).mean())
            with accelerator.accumulate(model):
                accelerator.backward(model(batch).mean())
                optimizer.step()
    return sync_count, accelerator.completed_steps


@pytest.mark.parametrize("loop_kind", ["manual", "continue", "penalty"])
def test_sync_gradients_is_true_once_in_each_step(tmp_path, loop_kind):
    job = ScriptJob(tmp_path, count_sync_flags)
    ((sync_count, step_count),) = job.run_groups(loop_kind=loop_kind)
    assert (sync_count, step_count) == (2 + 4, 4)  # Two warm-ups check the new job.

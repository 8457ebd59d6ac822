"""A hook between two steps resets a buffer whose changes the job adds."""

import pytest
import torch
from frameworks.script_job import ScriptJob
from frameworks.test_lightning_scripts import Module, fit_module


class CountingModule(Module):
    def __init__(self):
        super().__init__()
        self.register_buffer("batch_count", torch.tensor(0))

    def on_train_epoch_start(self):
        self.batch_count.zero_()

    def training_step(self, batch, _):
        self.batch_count += 1
        return -self.weight * 1


def count_batches(script):
    options = {"buffer_reductions": {"batch_count": "sum"}}
    fit_module(script, module := CountingModule(), 12, options=options, max_steps=7)
    return module.batch_count.item()


@pytest.mark.parametrize("kill_steps", [(), (4, 6)])
def test_reset_at_the_start_of_an_epoch_counts_once(tmp_path, kill_steps):
    """An epoch has 4 steps of 3 batches, so the second one has had 9 batches after step 7."""
    job = ScriptJob(tmp_path, count_batches, batches_per_step=3)
    assert job.run_groups(kill_steps=kill_steps) == [9]

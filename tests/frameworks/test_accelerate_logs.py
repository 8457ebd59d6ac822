"""What an Accelerate script logs at the end of an epoch that a fault repeats."""

import pytest
import torch
from accelerate.tracking import GeneralTracker
from frameworks.script_job import ScriptJob
from frameworks.test_accelerate_scripts import Training
from torch.utils.data import DataLoader


def log_at_epoch_end(script, declared_names, evaluates):
    class Tracker(GeneralTracker):
        name, requires_logging_directory, tracker = "test", False, None

        def log(self, values, step=None):
            entries.append(values)

    options = {"batch_independent_metrics": declared_names}
    training, entries = Training(script, step_count=4, options=options, log_with=Tracker()), []
    validation = training.accelerator.prepare(DataLoader(torch.ones(1, 1)))
    training.accelerator.init_trackers("test")
    for _ in training.iter_epochs(2):
        for batch in training.loader:
            training.accelerator.backward(-(output := training.model(batch)).mean())
            training.optimizers[0].step()
            training.model.zero_grad()
        for batch in validation if evaluates else ():
            training.model(batch)
        training.accelerator.log({"output": output.item(), "weight": training.weight})
    return entries


@pytest.mark.parametrize("evaluates", [False, True])
@pytest.mark.parametrize(("declared_names", "expected"), [([], []), (["weight"], [{"weight": 4}])])
def test_repeated_epoch_end_logs_only_declared_names(tmp_path, declared_names, expected, evaluates):
    job = ScriptJob(tmp_path, log_at_epoch_end)
    (entries,) = job.run_groups(kill_steps=(4,), declared_names=declared_names, evaluates=evaluates)
    assert entries == [*expected, {"output": 7, "weight": 8}]

"""What an Accelerate script logs at the end of an epoch that a fault repeats."""

from types import SimpleNamespace

import pytest
from accelerate.tracking import GeneralTracker
from frameworks.script_job import ScriptJob
from frameworks.test_accelerate_scripts import Training


def log_at_epoch_end(script, declared_names):
    class Tracker(GeneralTracker):
        name, requires_logging_directory, tracker = "test", False, None

        def log(self, values, step=None):
            entries.append(values)

    options = script.options | {"batch_independent_metrics": declared_names}
    script = SimpleNamespace(group=script.group, options=options)
    training, entries = Training(script, step_count=4, log_with=Tracker()), []
    training.accelerator.init_trackers("test")
    for _ in training.iter_epochs(2):
        for batch in training.loader:
            training.accelerator.backward(-(output := training.model(batch)).mean())
            training.optimizers[0].step()
            training.model.zero_grad()
        training.accelerator.log({"output": output.item(), "weight": training.weight})
    return entries


@pytest.mark.parametrize(("declared_names", "expected"), [([], []), (["weight"], [{"weight": 4}])])
def test_repeated_epoch_end_logs_only_declared_values(tmp_path, declared_names, expected):
    job = ScriptJob(tmp_path, log_at_epoch_end)
    (entries,) = job.run_groups(kill_steps=(4,), declared_names=declared_names)
    assert entries == [*expected, {"output": 7, "weight": 8}]

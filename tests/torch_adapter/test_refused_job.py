"""A restart does not let a job train past a change that was refused."""

import sys
from types import SimpleNamespace

import pytest
import torch
from launcher.commands import workspace as workspace
from torch_adapter.test_differential import Program

from epochfence import ConfigurationError

PROGRAM = """
import torch
from epochfence.torch import Replica

model = torch.nn.Linear(1, 1)
optimizer = torch.optim.SGD(model.parameters())
with Replica(model, optimizer) as replica:
    for step in replica.iter_steps(4):
        model(torch.ones(1)).backward()
        replica.submit_gradients()
        if step.index == 2:
            with replica.use_saved_state():
                optimizer.param_groups[0]["lr"] /= 2
"""


def test_launcher_ends_a_job_after_a_refused_change_between_steps(workspace):
    arguments = ("--groups=1", "--data-dir=data", "--", sys.executable, "-c", PROGRAM)
    launcher = workspace.run_command("run", *arguments, exit_code=8)
    assert "a restart would train without a change" in launcher.stderr


class SingleLateAssignment(Program):
    def end_step(self, index):
        if index == 2:
            with self.replica.use_saved_state():
                self.optimizer.param_groups[0]["lr"] /= 2


def test_rerun_of_a_refused_program_is_refused_too(tmp_path):
    for _ in range(2):
        with pytest.raises(ConfigurationError, match="unsaved change"):
            SingleLateAssignment().run_job(tmp_path, 4)


def test_corrected_program_continues_after_a_refusal(tmp_path, monkeypatch):
    (path := tmp_path / "schedule.py").write_text("IS_LATE = True")
    monkeypatch.setitem(sys.modules, "schedule", SimpleNamespace(__file__=str(path)))
    with pytest.raises(ConfigurationError, match="unsaved change"):
        SingleLateAssignment().run_job(tmp_path, 4)
    path.write_text("IS_LATE = False")
    torch.testing.assert_close(Program().run_job(tmp_path, 4), Program().run_plain(4))

"""A restart does not let a job train past a change that was refused."""

import sys

from launcher.commands import workspace as workspace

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

"""The emulated device runs the CPU's kernels, so a job on it must give the CPU job's bytes."""

import re
import sys
from pathlib import Path

import pytest
import torch
from device.emulated_device import build_library
from jobs.job import PYTHON_PATH

OPTIONS = {
    "ddp": ["--group-size=2"],
    "fsdp": ["--group-size=2"],
    "fixed_batch": ["--batches-per-step=5", "--reproducible"],
}


@pytest.mark.skipif(torch.accelerator.is_available(), reason="a real device rounds differently")
@pytest.mark.parametrize("recipe", OPTIONS)
def test_job_equals_that_on_the_cpu(workspace, recipe):
    build_library()
    worker, digests = Path(__file__).with_name("recipe_worker.py"), {}
    for device_type in ("cpu", "emulated"):
        options = "--groups=2", "--heartbeat-timeout=60", f"--data-dir={device_type}"
        command = workspace.run_command(
            *("run", *options, *OPTIONS[recipe], "--", sys.executable, worker, recipe, device_type),
            PYTHONPATH=PYTHON_PATH,
        )
        digests[device_type] = sorted(re.findall(r"digest \d \w+", command.stdout))
    assert digests["emulated"] == digests["cpu"] != []

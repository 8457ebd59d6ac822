"""The benchmark runs to its end with a small model. An emulated device gives no valid times."""

import json
import sys

import torch
from device.emulated_device import build_library
from jobs.job import PYTHON_PATH
from launcher.commands import REPOSITORY

PROGRAM = """
import device_step
from device.workload import open_device

open_device()
device_step.VOCABULARY_SIZE, device_step.SEQUENCE_LENGTH = 4096, 8
device_step.main()
"""


def test_benchmark_reports_both_loops(workspace):
    if not torch.accelerator.is_available():
        build_library()
    (path := workspace.directory / "benchmark.py").write_text(PROGRAM)
    sizes = "--layers=1", "--width=64", "--steps=2", "--micro-batch-size=1", "--repeats=1"
    environment = {"PYTHONPATH": f"{PYTHON_PATH}:{REPOSITORY / 'benchmarks'}"}
    command = workspace.start_program(sys.executable, path, *sizes, environment=environment)
    assert command.wait_for_exit() == 0
    result = json.loads(command.stdout.splitlines()[-1])
    assert result["member"]["submit_seconds"] > result["plain"]["submit_seconds"] == 0
    assert result["member"]["state_gb"] == result["plain"]["state_gb"] > 0

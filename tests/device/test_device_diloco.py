"""Streaming DiLoCo on the emulated device gives the bytes of the same job on the CPU."""

import sys

import pytest
import torch
from device.emulated_device import build_library
from jobs.job import PYTHON_PATH

PROGRAM = """
import sys, torch
from device.workload import open_device
from epochfence.torch import DiLoCo

device = "cpu" if sys.argv[1] == "cpu" else open_device()
torch.manual_seed(0)
model = torch.nn.Sequential(*(torch.nn.Linear(150, 150) for _ in range(3))).to(device)
inner, outer = (torch.optim.SGD(model.parameters(), lr, 0.9, foreach=False) for lr in (0.1, 0.7))
with DiLoCo(model, inner, outer, sync_every=4, fragments=2) as diloco:
    for step in diloco.iter_steps(12):
        inputs = torch.randn(8, 150).to(device)
        inner.zero_grad()
        (model(inputs) - inputs).square().mean().backward()
        inner.step()
torch.save([parameter.detach().cpu() for parameter in model.parameters()], f"{sys.argv[1]}.pt")
"""


@pytest.mark.skipif(torch.accelerator.is_available(), reason="a real device rounds differently")
def test_fragments_equal_those_on_the_cpu(workspace, tmp_path):
    build_library()
    for name in ("cpu", "emulated"):
        options = "--groups=1", "--heartbeat-timeout=60", "--max-restarts=0", f"--data-dir={name}"
        program = sys.executable, "-c", PROGRAM, name
        workspace.run_command(
            "run", *options, "--", *program, PYTHONPATH=PYTHON_PATH, OMP_NUM_THREADS="1"
        )
    expected, actual = (torch.load(tmp_path / f"{name}.pt") for name in ("cpu", "emulated"))
    torch.testing.assert_close(actual, expected, rtol=0, atol=0)

"""Whole DiLoCo programs under the launcher."""

import re
import sys

import pytest
import torch
from launcher.commands import workspace as workspace
from torch_adapter.test_examples import EXAMPLE_DIRECTORY, UNIFORM_LOSS

PROGRAM = """
import sys, torch
from epochfence.torch import DiLoCo, load_export

torch.manual_seed(0)
model = torch.nn.Sequential(*(torch.nn.Linear(200, 200) for _ in range(2)))
inner = torch.optim.SGD(model.parameters(), lr=0.1)
outer = torch.optim.SGD(model.parameters(), lr=0.7, momentum=0.9)
options = {{"sync_every": 2, "fragments": 2}}
{before}

def train_model(steps):
    for step in steps:
        inner.zero_grad()
        inputs = torch.randn(8, 200, generator=torch.Generator().manual_seed(step.batch_index))
        (model(inputs) - inputs).square().mean().backward()
        inner.step()

with DiLoCo(model, inner, outer, **options) as diloco:
    {body}
torch.save(model.state_dict(), f"{{sys.argv[1]}}.pt")
"""
TRAIN = "train_model(diloco.iter_steps(4))"


def run_program(workspace, name, *options, before="", body=TRAIN, is_refused=False):
    program = (sys.executable, "-c", PROGRAM.format(before=before, body=body), name)
    options = ("--groups=1", "--max-restarts=0", f"--data-dir={name}", *options)
    command = workspace.start_command("run", *options, "--", *program, OMP_NUM_THREADS="1")
    assert bool(command.wait_for_exit()) == is_refused, command.stderr
    return command


def test_example_learns(workspace):
    program = (
        sys.executable,
        EXAMPLE_DIRECTORY / "train_diloco.py",
        "--steps=80",
        "--batch-size=4",
    )
    result = workspace.run_command("run", "--groups=2", "--", *program, OMP_NUM_THREADS="1")
    (loss,) = set(re.findall(r"validation loss ([\d.]+)", result.stdout))
    assert float(loss) < 0.6 * UNIFORM_LOSS


def test_compressed_fragments_stay_near_the_exact_ones(workspace, tmp_path):
    run_program(workspace, "exact")
    run_program(workspace, "compressed", before="options['gradient_compression'] = 'int8'")
    exact, compressed = (torch.load(tmp_path / f"{name}.pt") for name in ("exact", "compressed"))
    assert not torch.equal(exact["0.weight"], compressed["0.weight"])
    torch.testing.assert_close(compressed, exact, rtol=0, atol=1e-4)


def test_export_continues_with_the_outer_momentum(workspace, tmp_path):
    before = "options['fragments'] = 1\n"
    loops = "train_model(diloco.iter_steps(2)); train_model(diloco.iter_steps(8))"
    run_program(workspace, "whole", before=before, body=loops)
    run_program(workspace, "first", before=before)
    workspace.run_command("export", "--data-dir=first", "--output=export")
    before += "options['batch_position'] = load_export('export', model, outer).batch_position"
    run_program(workspace, "second", before=before)
    expected, actual = (torch.load(tmp_path / f"{name}.pt") for name in ("whole", "second"))
    torch.testing.assert_close(actual, expected, rtol=0, atol=0)


@pytest.mark.parametrize(
    ("options", "before", "body", "message"),
    [
        (["--batches-per-step=2"], "", TRAIN, "DiLoCo cannot run with --batches-per-step"),
        ([], "", f"model.load_state_dict(model.state_dict()); {TRAIN}", "written outside a loop"),
        ([], "options['sync_every'] = 6", TRAIN, "must be a multiple of the 3 local steps"),
        ([], "model[0].bias.requires_grad_(False)", f"model.requires_grad_(); {TRAIN}", "'0.bias'"),
    ],
)
def test_refuses_a_program_before_its_first_step(workspace, options, before, body, message):
    result = run_program(workspace, "job", *options, before=before, body=body, is_refused=True)
    assert message in result.stderr and "step=1" not in result.stderr

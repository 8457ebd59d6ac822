"""Whole DiLoCo programs under the launcher."""

import re
import sys

import pytest
import torch
from jobs.support import wait_for_result
from launcher.commands import wait_for_steps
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


def start_program(workspace, name, *options, before="", body=TRAIN):
    program = (sys.executable, "-c", PROGRAM.format(before=before, body=body), name)
    options = ("--groups=1", "--max-restarts=0", f"--data-dir={name}", *options)
    return workspace.start_command("run", *options, "--", *program, OMP_NUM_THREADS="1")


def run_program(*arguments, is_refused=False, **keywords):
    command = start_program(*arguments, **keywords)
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


def test_rollback_discards_the_local_weights_and_the_inner_state(workspace, tmp_path):
    before = "inner = torch.optim.AdamW(model.parameters()); import time"
    body = """run_count = 0
    for step in diloco.iter_steps(10_000):
        train_model([step])
        time.sleep(0.2)
        if step.index == 3 and not step.is_warmup:
            torch.save(model.state_dict(), f"local-{run_count}.pt")
            if (run_count := run_count + 1) == 2:
                diloco.replica.request_stop()"""
    launcher = start_program(
        workspace, "job", "--retained-checkpoints=64", before=before, body=body
    )
    wait_for_steps(quorum := launcher.wait_for_address(), 0)
    wait_for_result((tmp_path / "local-0.pt").exists)
    workspace.run_command("rollback", f"--quorum={quorum}", "--to-step=0", "--yes")
    assert launcher.wait_for_exit() == 0, launcher.stderr
    expected, actual = (torch.load(tmp_path / f"local-{index}.pt") for index in range(2))
    torch.testing.assert_close(actual, expected, rtol=0, atol=0)


def test_stopped_job_of_two_groups_resumes_with_its_local_states(workspace, tmp_path):
    before = "inner = torch.optim.AdamW(model.parameters())"
    stop = """for step in diloco.iter_steps(1000):
        train_model([step])
        if step.index == 3:
            diloco.replica.request_stop()"""
    ending = "\n    sys.argv[1] += str(diloco.replica.settings.group)"
    options = ("--groups=2", "--min-replicas=2", "--heartbeat-timeout=60")
    train = "train_model(diloco.iter_steps(100))"
    run_program(workspace, "whole", *options, before=before, body=train + ending)
    for body in (stop, train):
        run_program(workspace, "resumed", *options, before=before, body=body + ending)
    expected, actual = (torch.load(tmp_path / f"{name}0.pt") for name in ("whole", "resumed"))
    torch.testing.assert_close(actual, expected, rtol=0, atol=0)


def test_each_local_step_gets_its_own_micro_batches(workspace):
    body = """loader = diloco.create_loader(range(99), 2, shuffle=False, micro_batch_count=2)
    steps = diloco.iter_batches(loader, 4)
    print([(s.index, s.batch_index, torch.stack(b).tolist()) for s, b in steps])"""
    result = run_program(workspace, "job", before="options['sync_every'] = 4", body=body)
    expected = [(i + 1, i, [[4 * i, 4 * i + 1], [4 * i + 2, 4 * i + 3]]) for i in range(4)]
    assert str(expected) in result.stdout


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

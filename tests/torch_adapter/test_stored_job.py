"""Killed PyTorch jobs of earlier releases. See `durability/stored_data/create_archive.sh`."""

import platform
import shutil
import sys
from pathlib import Path

import pytest
import torch
from durability.stored_data import torch_member
from jobs.support import read_events
from launcher.commands import workspace as workspace

from epochfence.torch import load_export

EXPORTED_STEP, LAST_STEP, RESUMED_STEP = 5, 9, 14
KERNEL_VARIABLES = {"ATEN_CPU_CAPABILITY": "default", "MKL_CBWR": "COMPATIBLE"}


@pytest.fixture(params=["0.2.0", "0.3.0", "0.4.0", "0.5.0", "0.6.0", "0.7.0"])
def directory(request, tmp_path):
    archive_path = Path(torch_member.__file__).with_name(f"torch-{request.param}.tar.xz")
    shutil.unpack_archive(archive_path, tmp_path)
    return tmp_path


def run_plain_loop(directory, final_step):
    batches = {event.index: event.batches for event in read_events(directory, "saved")}
    model, optimizer, scheduler = torch_member.create_training_objects()
    for step in range(1, final_step + 1):
        torch_member.compute_gradients(model, batches[step])
        optimizer.step()
        scheduler.step()
        optimizer.zero_grad()
    return model, optimizer, scheduler


@pytest.mark.skipif(platform.machine() != "x86_64", reason="a replay needs the job's CPU kernels")
def test_killed_job_replays_its_update_log_and_continues(directory, workspace):
    stored_count = len(read_events(directory, "saved"))
    program = (sys.executable, torch_member.__file__, RESUMED_STEP)
    options = ("--groups=3", "--data-dir=data")
    workspace.run_command("run", *options, "--", *program, OMP_NUM_THREADS=1, **KERNEL_VARIABLES)
    new_steps = {event.index for event in read_events(directory, "saved")[stored_count:]}
    assert new_steps == set(range(LAST_STEP + 1, RESUMED_STEP + 1))
    expected = run_plain_loop(directory, RESUMED_STEP)[0].state_dict()
    for group in (0, 1):
        torch.testing.assert_close(torch.load(directory / f"model-{group}.pt"), expected)


def test_export_restores_the_model_the_optimizer_and_the_scheduler(directory):
    model, optimizer, scheduler = torch_member.create_training_objects()
    assert load_export(directory / "export", model, optimizer, scheduler).step == EXPORTED_STEP
    plain_model, plain_optimizer, plain_scheduler = run_plain_loop(directory, EXPORTED_STEP)
    torch.testing.assert_close(model.state_dict(), plain_model.state_dict())
    expected_state = plain_optimizer.state_dict()["state"]
    torch.testing.assert_close(optimizer.state_dict()["state"], expected_state)
    assert scheduler.last_epoch == plain_scheduler.last_epoch
    assert optimizer.param_groups[0]["lr"] == plain_optimizer.param_groups[0]["lr"]

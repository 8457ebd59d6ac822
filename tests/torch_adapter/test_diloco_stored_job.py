"""A killed DiLoCo job of each release resumes. See `durability/stored_data/create_archive.sh`."""

import platform
import shutil
import sys
from pathlib import Path

import pytest
import torch
from durability.stored_data import diloco_member
from jobs.support import read_events
from launcher.commands import workspace as workspace
from torch_adapter.test_stored_job import KERNEL_VARIABLES, LAST_STEP, RESUMED_STEP

from epochfence.torch import load_export


@pytest.mark.skipif(platform.machine() != "x86_64", reason="a replay needs the job's CPU kernels")
@pytest.mark.parametrize("version", ["0.6.0", "0.7.0"])
def test_killed_job_replays_its_update_log_and_continues(tmp_path, workspace, version):
    """Updates of 0.6.0 unscale the outer gradient, and its state lacks a frozen bias's flag."""
    archive_path = Path(diloco_member.__file__).with_name(f"diloco-{version}.tar.xz")
    shutil.unpack_archive(archive_path, tmp_path)
    stored_count = len(read_events(tmp_path, "saved"))
    program = (sys.executable, diloco_member.__file__, RESUMED_STEP)
    options = ("--groups=3", "--data-dir=data", "--heartbeat-timeout=60")
    workspace.run_command("run", *options, "--", *program, OMP_NUM_THREADS=1, **KERNEL_VARIABLES)
    new_steps = {event.index for event in read_events(tmp_path, "saved")[stored_count:]}
    assert new_steps == set(range(LAST_STEP + 1, RESUMED_STEP + 1))
    first, second = (torch.load(tmp_path / f"model-{group}.pt") for group in (0, 1))
    torch.testing.assert_close(first, second, rtol=0, atol=0)
    assert first["forward_count"] == RESUMED_STEP * diloco_member.LOCAL_STEP_COUNT
    load_export(tmp_path / "export", exported := diloco_member.create_model())
    unchanged_names = {
        name for name, value in exported.state_dict().items() if value.equal(first[name])
    }
    assert unchanged_names == {"0.weight", "0.bias", "1.bias"}

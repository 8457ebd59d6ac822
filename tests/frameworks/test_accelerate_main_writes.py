"""Files that only Accelerate's main process writes, without a method of the Accelerator."""

import os
import signal
from pathlib import Path

import pytest
import torch
from frameworks.script_job import ScriptJob, wait_for_file
from frameworks.test_accelerate_scripts import Training, wait_for_start
from safetensors.torch import load_file, save_file

FILE_FORMATS = {"torch": (torch.save, torch.load), "safetensors": (save_file, load_file)}


def save_after_pause(script, file_format):
    """Group 0 is paused before its write of step 2, until group 1 has written step 4."""
    training, (save_state, _) = Training(script, step_count=2), FILE_FORMATS[file_format]
    Path(f"pid-{script.group}").write_text(str(os.getpid()))
    wait_for_start(script)
    for _ in training.iter_epochs(3):
        training.run_epoch()
        if Path("continued").exists():
            continue
        position = script.group, training.weight
        training.accelerator.wait_for_everyone()
        if training.accelerator.is_main_process:
            if position == (0, 2):
                os.kill(os.getpid(), signal.SIGSTOP)
            save_state(training.model.state_dict(), "latest")
            if position == (0, 2):
                Path("continued").touch()
            if position == (1, 4):
                os.kill(int(Path("pid-0").read_text()), signal.SIGCONT)
                wait_for_file("continued")


@pytest.mark.parametrize("file_format", FILE_FORMATS)
def test_late_write_does_not_replace_the_file_of_a_later_step(tmp_path, file_format):
    ScriptJob(tmp_path, save_after_pause, 3, min_replicas=2).run_groups(file_format=file_format)
    _, load_state = FILE_FORMATS[file_format]
    assert load_state(tmp_path / "latest")["weight"].item() == 4

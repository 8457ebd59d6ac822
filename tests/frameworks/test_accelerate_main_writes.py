"""The files of an Accelerate script, such as those that only its main process writes."""

import os
import signal
import tempfile
from pathlib import Path

import numpy as np
import pytest
import torch
from frameworks.script_job import ScriptJob, wait_for_file
from frameworks.test_accelerate_scripts import BEST_EFFORT, Training, wait_for_start
from safetensors.torch import load_file, save_file

from epochfence import ConfigurationError


def save_array(state, path):
    with open(path, "wb") as file:
        np.save(file, state["weight"].numpy())


FILE_FORMATS = {
    "torch": (torch.save, torch.load),
    "safetensors": (save_file, load_file),
    "numpy": (save_array, lambda path: {"weight": np.load(path)}),
}


def save_after_pause(script, file_format):
    """Group 0 is paused before its write of step 2, until group 1 has written step 4."""
    training, (save_state, _) = (
        Training(script, step_count=2, options=BEST_EFFORT),
        FILE_FORMATS[file_format],
    )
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


def write_report_across_pause(script):
    """Group 0 is paused with the open file of step 2, until group 1 has written step 4."""
    training = Training(script, step_count=2, options=BEST_EFFORT)
    Path(f"pid-{script.group}").write_text(str(os.getpid()))
    wait_for_start(script)
    for _ in training.iter_epochs(3):
        training.run_epoch()
        if Path("continued").exists():
            continue
        position = script.group, training.weight
        training.accelerator.wait_for_everyone()
        if training.accelerator.is_main_process:
            with Path("report").open("w") as file:
                if position == (0, 2):
                    os.kill(os.getpid(), signal.SIGSTOP)
                file.write(str(position[1]))
            if position == (0, 2):
                Path("continued").touch()
            if position == (1, 4):
                os.kill(int(Path("pid-0").read_text()), signal.SIGCONT)
                wait_for_file("continued")


def test_late_write_to_an_open_file_does_not_reach_that_of_a_later_step(tmp_path):
    ScriptJob(tmp_path, write_report_across_pause, 3, min_replicas=2).run_groups()
    assert (tmp_path / "report").read_text() == "4.0"


def save_on_all_groups(script):
    training = Training(script)
    for _ in training.iter_epochs(1):
        training.run_epoch()
    if training.accelerator.is_main_process:
        os._exit(0)  # Like a lost machine, the process is not restarted.
    training.accelerator.save(training.weight, "report")


def test_output_of_all_groups_survives_the_loss_of_the_main_process(tmp_path):
    ScriptJob(tmp_path, save_on_all_groups, 2).run_groups()
    assert torch.load(tmp_path / "report") == 10


def save_into_temporary_file(script):
    training, weights = Training(script, step_count=2), []
    with tempfile.NamedTemporaryFile(dir=".", buffering=0) as file:
        for _ in training.iter_epochs(3):
            training.run_epoch()
            if training.accelerator.is_main_process:
                torch.save(training.weight, file.name)
                file.seek(0)
                weights.append(torch.load(file.file))
    return weights


def test_open_temporary_file_gets_what_is_saved_to_its_name(tmp_path):
    assert ScriptJob(tmp_path, save_into_temporary_file).run_groups() == [[2, 4, 6]]


def save_to_url(script):
    training, messages = Training(script), []
    for name, arguments in {"save": [1], "save_model": [training.model], "save_state": []}.items():
        with pytest.raises(ConfigurationError) as error:
            getattr(training.accelerator, name)(*arguments, "s3://bucket/job")
        messages.append(str(error.value).partition(",")[0])
    return messages


def test_url_as_an_output_path_is_refused(tmp_path):
    (messages,) = ScriptJob(tmp_path, save_to_url).run_groups()
    names = ("f", "save_directory", "output_dir")
    assert messages == [f"{name}='s3://bucket/job' is a URL" for name in names]
    assert not (tmp_path / "s3:").exists()


def rotate_checkpoints(script):
    training, directory = Training(script, step_count=2), Path("checkpoints")
    directory.mkdir(exist_ok=True)
    for epoch in training.iter_epochs(4):
        training.run_epoch()
        if training.accelerator.is_main_process:
            torch.save(training.weight, directory / f"{epoch}.pt")
            for path in sorted(directory.iterdir())[:-2]:
                path.unlink()
    return {path.name: torch.load(path) for path in directory.iterdir()}


def test_rotation_finds_only_the_scripts_files(tmp_path):
    job = ScriptJob(tmp_path, rotate_checkpoints)
    assert job.run_groups(kill_steps=(4,)) == [{"2.pt": 6, "3.pt": 8}]

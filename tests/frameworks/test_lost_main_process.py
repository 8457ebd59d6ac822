"""Documented limits: no group repeats the writes of a lost or paused main process."""

import os
import signal
from pathlib import Path

import pytest
from frameworks.script_job import ScriptJob, wait_for_file
from frameworks.test_accelerate_scripts import BEST_EFFORT, Training, wait_for_start
from jobs.known_issues import check_promise, mark_known_issue, parametrize_trigger

from epochfence import ConfigurationError


def read_main_process(script):
    training = Training(script, step_count=2)
    accelerator = training.accelerator
    assert accelerator.is_main_process
    hook_results = []
    accelerator.register_save_state_pre_hook(
        lambda *_: hook_results.append(accelerator.is_main_process)
    )
    for epoch in training.iter_epochs(2):
        training.run_epoch()
        with accelerator.main_process_first():
            accelerator.save_state("state")
        if epoch == 0:
            with pytest.raises(ConfigurationError, match="best_effort_main_process=True"):
                print(accelerator.is_main_process)
    assert all(hook_results)  # The writing group runs that hook, which needs no declaration.
    return accelerator.is_main_process


def test_undeclared_read_is_refused_only_inside_the_loop(tmp_path):
    assert ScriptJob(tmp_path, read_main_process, 2).run_groups() == [True, False]


def write_on_main_process(script, is_lost):
    training = Training(script)
    for _ in training.iter_epochs(1):
        training.run_epoch()
    if training.accelerator.is_main_process:
        if is_lost and script.group == 0:
            os._exit(0)  # Like a lost machine, the process is not restarted.
        Path("report").touch()


@parametrize_trigger("is_lost", False, True, "no other group runs the main process's code")
def test_output_of_the_main_process_survives_its_loss(tmp_path, is_lost):
    ScriptJob(tmp_path, write_on_main_process, 2).run_groups(is_lost=is_lost)
    check_promise((tmp_path / "report").exists())


def pause_main_process(script):
    """Group 0 is paused from the end of step 2 until group 1 has written step 4."""
    training = Training(script, step_count=2, options=BEST_EFFORT)
    accelerator = training.accelerator
    Path(f"pid-{script.group}").write_text(str(os.getpid()))
    wait_for_start(script)
    for _ in training.iter_epochs(3):
        training.run_epoch()
        if Path("continued").exists():
            continue
        position, is_main = (script.group, training.weight), False
        accelerator.wait_for_everyone()
        if position == (0, 2):
            is_main = accelerator.is_main_process
            os.kill(os.getpid(), signal.SIGSTOP)
        if is_main or accelerator.is_main_process:
            Path(f"step-{training.weight:g}-group-{script.group}").touch()
        if position == (0, 2):
            Path("continued").touch()
        if position == (1, 4):
            os.kill(int(Path("pid-0").read_text()), signal.SIGCONT)
            wait_for_file("continued")


@mark_known_issue("nothing fences a file with a name of its own")
def test_main_process_that_is_paused_after_its_election_is_replaced(tmp_path):
    ScriptJob(tmp_path, pause_main_process, 3, min_replicas=2).run_groups()
    names = {path.name for path in tmp_path.glob("step-[24]-group-[01]")}
    check_promise(names == {"step-2-group-1", "step-4-group-1"}, names)

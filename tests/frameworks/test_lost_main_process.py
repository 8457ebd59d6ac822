"""A documented limit: what only Accelerate's main process writes is lost with that process."""

import os
from pathlib import Path

from frameworks.script_job import ScriptJob
from frameworks.test_accelerate_scripts import Training
from jobs.known_issues import check_promise, parametrize_trigger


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

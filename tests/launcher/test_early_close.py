"""A restart does not train a Replica beyond the step on which its program had closed it."""

import json
import re
import sys
from contextlib import closing
from types import SimpleNamespace

import pytest

from epochfence.member.program import ProgramRecorder
from epochfence.system.program_file import ClosePosition, ProgramFile

SCRIPT = """
import contextlib, json, os, pathlib, sys, time
import numpy as np
from epochfence import RefusedError, Replica

is_first_start = os.environ["EPOCHFENCE_RESTART_COUNT"] == "0"
stage = "next" if "rename-stage" in sys.argv and not is_first_start else "training"
for final_steps in [[3, 5]] if is_first_start else json.loads(sys.argv[1]):
    with Replica({"weights": np.zeros(4)}, lambda *_: None, stage=stage) as replica:
        for final_step in final_steps:
            with contextlib.suppress(*[RefusedError] * ("catch-refusal" in sys.argv)):
                for step in replica.iter_steps(final_step):
                    replica.submit_gradients({"weights": np.ones(4)})
        if is_first_start and "raise-before-close" in sys.argv:
            raise OSError("cannot evaluate the model")
if is_first_start:
    pathlib.Path(f"closed-{replica.settings.rank}").touch()
    while not all(os.path.exists(f"closed-{rank}") for rank in range(replica.settings.group_size)):
        time.sleep(0.01)
    sys.exit("cannot save the model")
"""


def run_job(workspace, restarted_stages, *flags, options=()):
    """Return the exit code, the last step of the last run, and the launcher's log."""
    program = (sys.executable, "-c", SCRIPT, json.dumps(restarted_stages), *flags)
    launcher = workspace.start_command("run", "--data-dir=data", *options, "--", *program)
    exit_code = launcher.wait_for_exit()
    stop_steps = re.findall(r"the job stops at saved step (\d+)", launcher.stderr)
    return exit_code, int(stop_steps[-1]), launcher.stderr


@pytest.mark.parametrize("flag", ["raise-refusal", "catch-refusal"])
def test_job_with_a_refused_loop_is_not_reported_as_finished(workspace, flag):
    exit_code, step, log = run_job(workspace, [[3, 5, 10]], flag)
    assert (exit_code, step) == (8, 5)
    assert "its restart would train beyond that step" in log.splitlines()[-1]
    assert "the job finished" not in log


@pytest.mark.parametrize("stages", [[[10]], [[0, 10]]], ids=str)
def test_restart_that_skips_the_last_call_is_refused(workspace, stages):
    assert run_job(workspace, stages)[:2] == (8, 5)


@pytest.mark.parametrize("stages", [[[10]], [[0, 10]]], ids=str)
def test_restart_trains_the_next_stage(workspace, stages):
    assert run_job(workspace, stages, "rename-stage")[:2] == (0, 10)


def test_restart_trains_the_next_replica_of_its_stage(workspace):
    assert run_job(workspace, [[3, 5], [5, 10]])[:2] == (0, 10)


def test_restart_continues_a_replica_that_raised_between_two_loops(workspace):
    assert run_job(workspace, [[3, 5, 10]], "raise-before-close")[:2] == (0, 10)


@pytest.mark.parametrize("scope", ["group", "rank"])
def test_restarted_ranks_do_not_train_beyond_their_close(workspace, scope):
    options = ("--group-size=2", f"--restart-scope={scope}")
    result = run_job(workspace, [[3, 5, 10]], options=options)[:2]
    assert result == (8, 5)


@pytest.mark.parametrize(("finished_step", "is_refused"), [(5, True), (6, False)])
def test_close_that_the_job_has_passed_refuses_no_loop(finished_step, is_refused):
    with closing(ProgramFile()) as file:
        file.reset_state(ClosePosition(0, 5, None))
        settings = SimpleNamespace(program_file_path=file.path, quorum=(), data_directory=None)
        recorder = ProgramRecorder(settings)
        recorder.update_state(finished_step=finished_step)
        assert recorder.find_previous_close(None) == (5 if is_refused else None)

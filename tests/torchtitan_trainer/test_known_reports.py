"""A torchtitan process that starts after the job's last step is saved."""

import json
import sys
from pathlib import Path

from jobs.known_issues import check_promise, mark_known_issue
from torchtitan_trainer.support import CONFIG_OPTION

PROGRAM = Path(__file__).with_name("unreported_step_program.py")


def repeat_killed_job(workspace):
    """Return `ntokens_seen` of the second process, in batches."""
    _, quorum = workspace.start_service(1, "--heartbeat-timeout=60")
    environment = {
        "EPOCHFENCE_QUORUM": quorum,
        "EPOCHFENCE_GROUP": 0,
        "EPOCHFENCE_DATA_DIR": "data",
        "OMP_NUM_THREADS": 1,
    }
    command = (sys.executable, PROGRAM, CONFIG_OPTION)
    program = workspace.start_program(*command, environment=environment)
    assert program.process.wait(280) == 0, program.stderr
    step, batch_count = json.loads((workspace.directory / "counters.json").read_text())
    assert step == 2 and (workspace.directory / "logged-step-1").exists()
    return batch_count


@mark_known_issue("only a process that has computed a step reports it")
def test_step_is_logged_after_a_kill_of_all_groups(workspace):
    repeat_killed_job(workspace)
    check_promise((workspace.directory / "logged-step-2").exists())


def test_process_that_computes_no_step_has_the_token_count(workspace):
    assert repeat_killed_job(workspace) == 2  # Each step has one batch.

"""The groups of a launcher of the whole job are drained, and other launchers bring them back."""

import sys

import pytest
from jobs.support import wait_for_result
from launcher.commands import wait_for_steps

from epochfence.checkpoint.file import read_export

SCRIPT = """
import atexit, os, time
import numpy as np
from epochfence import Replica

@atexit.register
def wait_before_exit():
    while os.path.exists(f"hold-exit-{os.environ['EPOCHFENCE_GROUP']}"):
        time.sleep(0.02)

def apply_update(state, gradients, step_index):
    state["weights"] += gradients["weights"]

with Replica({"weights": np.zeros(4)}, apply_update) as replica:
    for step in replica.iter_steps(1_000_000):
        time.sleep(0.02)
        if os.path.exists("stop"):
            replica.request_stop()
        replica.submit_gradients({"weights": np.ones(4)})
"""
PROGRAM = ("--", sys.executable, "-c", SCRIPT)
OPTIONS = ("--groups=2", "--data-dir=data", "--export-dir=exports")


def drain_first_launcher(workspace, quorum, data_directory):
    """Move group 1 to a launcher on `data_directory`, drain group 0, and return that launcher."""
    wait_for_steps(quorum, 0, 1)
    workspace.run_command("drain", 1, "--force", f"--quorum={quorum}")
    options = (f"--quorum={quorum}", "--group=1", "--standbys=0", f"--data-dir={data_directory}")
    launcher = workspace.start_command("run", *options, *PROGRAM)
    wait_for_steps(quorum, 0, 1)
    workspace.run_command("drain", 0, "--force", f"--quorum={quorum}")
    return launcher


@pytest.mark.parametrize("data_directory", ["data", "other-data"])
def test_drained_launcher_keeps_its_service_until_the_job_ends(workspace, data_directory):
    options = (*OPTIONS, "--min-replicas=1", "--listen=127.0.0.1:0")
    first = workspace.start_command("run", *options, *PROGRAM)
    quorum = first.wait_for_address()
    second = drain_first_launcher(workspace, quorum, data_directory)
    wait_for_result(
        lambda: first.process.poll() is not None or "keeping the quorum service" in first.stderr
    )
    assert first.process.poll() is None
    wait_for_steps(quorum, 1)
    assert "the job finished" not in first.stderr

    workspace.set_flag("stop")
    assert (second.wait_for_exit(), first.wait_for_exit()) == (0, 0)
    (step,) = first.wait_for_matches(r"INFO +the job finished at saved step (\d+)")
    outputs = workspace.directory.glob("exports/final-*")
    weights = {path.name: read_export(path, 0)[0]["weights"][0] for path in outputs}
    has_final_step = data_directory == "data"
    assert weights == ({f"final-step-{step}": int(step)} if has_final_step else {})
    assert ("writing no final export" in first.stderr) != has_final_step


def test_drained_launcher_without_a_service_does_not_export_a_running_job(workspace):
    _, quorum = workspace.start_service(2, "--min-replicas=1")
    first = workspace.start_command("run", f"--quorum={quorum}", *OPTIONS, *PROGRAM)
    drain_first_launcher(workspace, quorum, "other-data")
    assert first.wait_for_exit() == 0
    assert "writing no final export" in first.stderr
    assert "the job finished" not in first.stderr
    assert not list(workspace.directory.glob("exports/final-*"))
    wait_for_steps(quorum, 1)


@pytest.mark.parametrize(
    ("data_directory", "has_store"), [("data", False), ("other-data", False), ("other-data", True)]
)
def test_run_may_end_before_the_last_drained_process_exits(workspace, data_directory, has_store):
    options = [f"--checkpoint-url=file://{workspace.directory}/store"] * has_store
    _, quorum = workspace.start_service(2, "--min-replicas=1", *options)
    workspace.set_flag("hold-exit-0")
    first = workspace.start_command("run", f"--quorum={quorum}", *OPTIONS, *PROGRAM)
    second = drain_first_launcher(workspace, quorum, data_directory)
    wait_for_steps(quorum, 1)
    workspace.set_flag("stop")
    assert second.wait_for_exit() == 0
    (workspace.directory / "hold-exit-0").unlink()
    assert first.wait_for_exit() == 0
    has_final_step = data_directory == "data" or has_store
    assert bool(list(workspace.directory.glob("exports/final-*"))) == has_final_step
    assert ("writing no final export" in first.stderr) != has_final_step

"""The restart after a rollback into an earlier loop is no failure, and stores the saved step."""

import signal

from launcher.commands import wait_for_steps
from launcher.test_consecutive_runs import set_group_flags
from launcher.test_run_end import ENDLESS, RUN, create_command, wait_for_events

from epochfence.protocol.records import parse_addresses
from epochfence.transport.client import fetch_status

OPTIONS = ("--max-restarts=0", "--retained-checkpoints=64")


def start_last_loop(workspace, *arguments):
    launcher = workspace.start_command(*RUN, *OPTIONS, *arguments)
    wait_for_events(workspace, "evaluated", 3, final_step=20)
    wait_for_steps(quorum := launcher.wait_for_address(), 0, 1, 2)
    return launcher, quorum


def test_stop_during_the_restart_leaves_a_sealed_upload(workspace):
    store = f"--checkpoint-url=file://{workspace.directory}/store"
    launcher, quorum = start_last_loop(workspace, store, *create_command([20, *ENDLESS]))
    set_group_flags(workspace, "hold-rank-0-open")
    workspace.start_command("rollback", f"--quorum={quorum}", "--to-step=0", "--yes")
    wait_for_events(workspace, "started", 3, restart_count=1)
    upload = fetch_status(parse_addresses(quorum)).upload
    assert upload.is_sealed and upload.step == 0
    launcher.process.terminate()
    assert launcher.wait_for_exit() == 128 + signal.SIGTERM
    assert " ERROR " not in launcher.stderr


def test_rollback_in_a_later_stage_is_confirmed(workspace):
    _, quorum = start_last_loop(workspace, *create_command([3], [20, *ENDLESS]))
    workspace.run_command("rollback", f"--quorum={quorum}", "--to-step=3", "--yes")
    wait_for_events(workspace, "started", 3, restart_count=1)

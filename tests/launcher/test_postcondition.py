"""A launcher exits with 0 only once the last step is stored, and every program has ended."""

import asyncio
import os
import shutil
import signal

import pytest
from jobs.support import wait_for_result
from launcher.commands import create_program_command, wait_for_steps
from msgspec.structs import replace

from epochfence.checkpoint.file import read_export
from epochfence.launcher.environment import find_stored_job_id
from epochfence.launcher.postcondition import find_storage_error
from epochfence.launcher.runs import has_last_checkpoint
from epochfence.launcher.watcher import StatusWatcher
from epochfence.objectstore.client import open_store
from epochfence.objectstore.index import read_index
from epochfence.protocol.records import Address, parse_addresses
from epochfence.protocol.status import LastStepStatus, LauncherStatus
from epochfence.transport.client import fetch_status
from epochfence.transport.credentials import Credentials

TIMEOUTS = ("--heartbeat-timeout=20",)
STORED = LastStepStatus(5, "digest")


@pytest.mark.parametrize(
    ("last_step", "states", "has_store", "is_recent", "expected"),
    [
        (STORED, {"absent"}, True, False, None),
        (replace(STORED, store_error="no seal"), {"absent"}, True, True, "no seal"),
        (replace(STORED, store_error="no seal"), {"absent"}, True, False, "no seal"),
        (replace(STORED, lacks_checkpoint=True), {"absent"}, False, True, "has no checkpoint"),
        (replace(STORED, lacks_checkpoint=True), {"healing"}, False, True, None),
        (None, {"training"}, True, True, None),
        (None, {"training"}, True, False, "whether the last saved step is uploaded"),
        (replace(STORED, is_pending=True), {"finished"}, True, False, "whether the last saved"),
        (None, {"finished"}, False, False, "whether the last saved step has a checkpoint"),
    ],
)
def test_missing_or_unknown_storage_is_an_error(
    tmp_path, last_step, states, has_store, is_recent, expected
):
    watcher = StatusWatcher((Address("127.0.0.1", 0),), Credentials(""))
    status = LauncherStatus("job", True, 5, 1, 1, 1, frozenset(states), {}, has_store=has_store)
    watcher._record_status(replace(status, last_step=last_step), 0.0)
    watcher.requested_at = float("inf" if is_recent else "-inf")
    error = asyncio.run(
        find_storage_error(watcher, [tmp_path], lambda: False, exited_at=0.0, is_stopped=True)
    )
    assert error is None if expected is None else expected in error


def start_launchers(workspace, url, standby_count):
    service = workspace.start_command(
        *("run", "--groups=3", "--group=0", "--data-dir=data-0", "--run-id=run", *TIMEOUTS),
        *("--listen=127.0.0.1:0", f"--checkpoint-url={url}", *create_program_command()),
    )
    quorum = service.wait_for_address()
    options = (f"--quorum={quorum}", "--run-id=run", f"--standbys={standby_count}")
    others = [
        workspace.start_command(
            "run", *options, f"--group={g}", f"--data-dir=data-{g}", *create_program_command()
        )
        for g in (1, 2)
    ]
    wait_for_steps(quorum, 0, 1, 2)
    wait_for_result(lambda: len(fetch_status(parse_addresses(quorum)).standbys) == standby_count)
    return [service, *others]


def assert_last_step_is_sealed(workspace, url):
    directories = [f"--data-dir=data-{group}" for group in range(3)]
    workspace.run_command("export", *directories, "--output=from-disks")
    index = read_index(open_store(url, 60))
    info = read_export(workspace.directory / "from-disks", 0)[1]
    assert index.is_sealed and index.uploads[-1].snapshot.checksums == info.checksums


@pytest.mark.parametrize("standby_count", [0, 1])
def test_launchers_that_are_signalled_in_turn_seal_the_last_step(workspace, standby_count):
    url = f"file://{workspace.directory}/store"
    for launcher in start_launchers(workspace, url, standby_count):
        launcher.process.terminate()
        assert launcher.wait_for_exit() == 128 + signal.SIGTERM
        assert "only on the data directories" not in launcher.stderr
    assert_last_step_is_sealed(workspace, url)


def test_launchers_without_a_store_that_are_signalled_in_turn_end_on_a_checkpoint(workspace):
    launchers = start_launchers(workspace, "none", 0)
    for launcher in launchers:
        launcher.process.terminate()
        assert launcher.wait_for_exit() == 128 + signal.SIGTERM
        assert "repeat the command with an unchanged" not in launcher.stderr
    job_id = find_stored_job_id(workspace.directory / "data-1")
    assert has_last_checkpoint(workspace.directory / "data-1/group-1/rank-0", job_id)


def test_signalled_launcher_without_a_service_reports_the_unknown_checkpoint(workspace):
    service, quorum = workspace.start_service(1, *TIMEOUTS)
    options = (f"--quorum={quorum}", "--standbys=0", "--data-dir=data")
    launcher = workspace.start_command("run", *options, *create_program_command())
    wait_for_steps(quorum, 0)
    service.process.kill()
    launcher.process.terminate()
    assert launcher.wait_for_exit() == 128 + signal.SIGTERM
    assert "whether the last saved step has a checkpoint" in launcher.stderr


def test_signalled_service_seals_the_last_step_and_its_successor_continues(workspace):
    url = f"file://{workspace.directory}/store"
    service, quorum = workspace.start_service(3, f"--checkpoint-url={url}", *TIMEOUTS)
    options = (f"--quorum={quorum}", "--standbys=0", "--silence-timeout=300")
    workspace.start_command("run", *options, *create_program_command())
    step = wait_for_steps(quorum, 0, 1, 2).saved_step
    service.process.terminate()
    assert service.wait_for_exit() == 0
    index = read_index(open_store(url, 60))
    assert index.is_sealed and index.uploads[-1].step >= step
    workspace.start_service(3, f"--listen={quorum}", *TIMEOUTS)
    assert wait_for_steps(quorum, 0, 1, 2).saved_step > index.uploads[-1].step
    assert not workspace.get_events("started", restart_count=1)


def test_launcher_that_has_lost_its_service_reports_the_unknown_upload(workspace):
    url = f"file://{workspace.directory}/store"
    service, quorum = workspace.start_service(1, f"--checkpoint-url={url}", *TIMEOUTS)
    options = (f"--quorum={quorum}", "--standbys=0")
    launcher = workspace.start_command("run", *options, *create_program_command())
    wait_for_steps(quorum, 0)
    service.process.kill()
    launcher.process.terminate()
    assert launcher.wait_for_exit() == 128 + signal.SIGTERM
    assert "no service has reported whether the last saved step is uploaded" in launcher.stderr


def test_final_export_of_a_job_on_old_disks_has_the_uploaded_step(workspace):
    def run_job(steps, *options):
        url = f"--checkpoint-url=file://{workspace.directory}/store"
        arguments = ("run", "--groups=3", "--data-dir=data", url, *TIMEOUTS, *options)
        workspace.run_command(*arguments, *create_program_command(steps=steps))

    data = workspace.directory / "data"
    run_job(3)
    shutil.copytree(data, workspace.directory / "old")
    run_job(9)
    shutil.rmtree(data)
    shutil.copytree(workspace.directory / "old", data)
    run_job(9, "--export-dir=exports")
    state, info = read_export(workspace.directory / "exports/final-step-9", 0)
    assert (info.step, state["weights"][0]) == (9, -9)


def test_group_whose_restart_outlasts_the_close_timeout_runs_to_its_end(workspace):
    workspace.set_flag("hold-last-step")
    options = ("--groups=3", "--close-timeout=20", *TIMEOUTS)
    launcher = workspace.start_command("run", *options, *create_program_command(steps=100))
    wait_for_result(lambda: workspace.get_events("started", group=1))
    addresses = parse_addresses(launcher.wait_for_address())
    wait_for_result(lambda: fetch_status(addresses).saved_step, "a saved step")
    workspace.set_flag("block-start-1")
    os.kill(workspace.wait_for_event("started", group=1).pid, signal.SIGKILL)
    workspace.wait_for_event("started", group=1, restart_count=1)
    (workspace.directory / "hold-last-step").unlink()
    launcher.wait_for_matches("the job stops at saved step 100")
    launcher.wait_for_matches("closing the Replica waits")  # It is logged after 30 s.
    (workspace.directory / "block-start-1").unlink()
    assert launcher.wait_for_exit() == 0  # The blocked start has timed out.
    assert {event.group for event in workspace.get_events("finished")} == {0, 1, 2}

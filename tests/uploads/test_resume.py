"""Jobs that lose most or all of their disks, as users start them."""

import json
import shutil
import signal
import sys
from pathlib import Path

import pytest
from jobs.support import iter_free_ports, wait_for_result
from launcher.commands import create_program_command, is_alive, wait_for_steps
from uploads.test_uploads import get_status, list_run_arguments, list_uploaded_steps

from epochfence.objectstore.client import open_store
from epochfence.protocol.records import get_lineage_id

TORCH_PROGRAM = Path(__file__).with_name("torch_program.py")


def start_machines(workspace, quorum, groups, **program):
    shared = ("run", f"--quorum={quorum}", "--standbys=0")
    command = create_program_command(**program)
    return [
        workspace.start_command(*shared, f"--group={group}", f"--data-dir=disk-{group}", *command)
        for group in groups
    ]


def erase_directories(workspace, *names):
    for name in names:
        shutil.rmtree(workspace.directory / name)


def kill_commands(*commands):
    """A killed launcher's reaper kills its children."""
    for command in commands:
        command.process.kill()
    for command in commands:
        command.wait_for_exit()
        wait_for_result(lambda c=command: not any(map(is_alive, c.get_child_pids())), "the exits")


def test_pytorch_job_continues_from_its_last_step_on_empty_disks(workspace, s3_server):
    """Each machine has its own launcher, and gets SIGTERM, as when a scheduler moves the job."""
    url, quorum = s3_server.create_bucket(), f"127.0.0.1:{next(iter_free_ports())}"
    size = ("--groups=2", "--group-size=2", "--launcher-count=2", "--heartbeat-timeout=20")
    shared = ("run", f"--quorum={quorum}", f"--listen={quorum}", f"--checkpoint-url={url}", *size)
    program = ("--", sys.executable, TORCH_PROGRAM)

    def start_launchers():
        return [
            workspace.start_command(
                *shared, f"--launcher-index={i}", f"--data-dir=disk-{i}", *program
            )
            for i in range(2)
        ]

    workspace.set_flag("train-slowly")
    launchers = start_launchers()
    before = wait_for_steps(quorum, 0, 1)
    for launcher in launchers:
        launcher.process.terminate()
    assert {launcher.wait_for_exit() for launcher in launchers} == {128 + signal.SIGTERM}
    stopped_step = max(event.index for event in workspace.get_events("saved"))
    assert list_uploaded_steps(url)[-1] == stopped_step
    erase_directories(workspace, "disk-0", "disk-1")
    (workspace.directory / "train-slowly").unlink()

    launchers = start_launchers()
    assert [launcher.wait_for_exit() for launcher in launchers] == [0, 0]
    assert f"resumes as job {before.job_id}-r" in launchers[0].stderr
    for rank in range(2):
        steps = [event.index for event in workspace.get_events("saved", group=0, rank=rank)]
        assert steps == list(range(1, len(steps) + 1)) and len(steps) > stopped_step
    assert [event.is_equal for event in workspace.get_events("finished")] == [True] * 4


def test_five_of_six_groups_are_replaced_beside_a_running_service(workspace, checkpoint_url):
    options = (f"--checkpoint-url={checkpoint_url}", "--heartbeat-timeout=20")
    _, quorum = workspace.start_service(6, *options)
    machines = start_machines(workspace, quorum, range(6))
    before = wait_for_steps(quorum, *range(6))
    kill_commands(*machines[1:])
    erase_directories(workspace, *(f"disk-{group}" for group in range(1, 6)))
    saved_step = get_status(quorum).saved_step
    start_machines(workspace, quorum, range(1, 6))
    wait_for_result(lambda: get_status(quorum).saved_step > saved_step + 1, "a step")
    assert wait_for_steps(quorum, *range(6)).job_id == before.job_id


def test_running_service_resumes_its_stopped_job_on_empty_disks(workspace):
    url = f"file://{workspace.directory}/store"
    _, quorum = workspace.start_service(3, f"--checkpoint-url={url}", "--heartbeat-timeout=20")
    assert {m.wait_for_exit() for m in start_machines(workspace, quorum, range(3), steps=5)} == {0}
    assert get_status(quorum).upload.is_sealed
    erase_directories(workspace, "disk-0", "disk-1", "disk-2")
    assert {m.wait_for_exit() for m in start_machines(workspace, quorum, range(3), steps=9)} == {0}
    status = get_status(quorum)
    assert (status.saved_step, status.batch_count, status.upload.step) == (9, 27, 9)
    assert [event.weight for event in workspace.get_events("finished")] == [-5] * 3 + [-9] * 3
    incidents = workspace.run_command("incidents", f"--quorum={quorum}", "--json").stdout
    assert any("from the upload of step 5" in each["cause"] for each in json.loads(incidents))


@pytest.mark.parametrize("remedy", ["force", "option"])
def test_killed_job_on_empty_disks_needs_a_force_or_allow_upload_rollback(workspace, remedy):
    url = f"file://{workspace.directory}/store"
    arguments = list_run_arguments(url, "--upload-interval=0.2")
    first = workspace.start_command(*arguments)
    first.wait_for_matches("uploaded step", 3)
    job_id = get_status(first.wait_for_address()).job_id
    kill_commands(first)
    erase_directories(workspace, "data")
    step = list_uploaded_steps(url)[-1]

    second = workspace.start_command(*arguments)
    second.wait_for_matches(f"stalled: .*has its step {step}.*has not stopped in order")
    if remedy == "force":
        quorum = second.wait_for_address()
        wait_for_result(lambda: "absent" not in str(get_status(quorum).group_details), "reports")
        workspace.run_command("recover", "--force", f"--quorum={quorum}")
    else:
        kill_commands(second)
        second = workspace.start_command(*list_run_arguments(url, "--allow-upload-rollback"))
    second.wait_for_matches(f"from the upload of step {step} ")
    status = wait_for_steps(second.wait_for_address(), 0, 1, 2)
    assert status.job_id != job_id == get_lineage_id(status.job_id) and status.saved_step > step


def test_job_killed_in_an_upload_resumes_from_the_one_before_and_deletes_the_torn_one(
    workspace, s3_server
):
    url = s3_server.create_bucket()
    store, options = open_store(url, 60), ("--upload-interval=0.2", "--allow-upload-rollback")
    first = workspace.start_command(*list_run_arguments(url, *options, "--retained-uploads=1"))
    first.wait_for_matches("uploaded step", 2)
    s3_server.held_text = "/manifest"
    wait_for_result(lambda: s3_server.held_count, "a held request")
    kill_commands(first)
    erase_directories(workspace, "data")
    (step,), torn_name = list_uploaded_steps(url), max(store.list_names("uploads"))
    assert not torn_name.startswith(f"step-{step:010d}")
    s3_server.held_text = None  # The held request stays unanswered.

    second = workspace.start_command(*list_run_arguments(url, *options, steps=step + 20))
    second.wait_for_matches(f"from the upload of step {step} ")
    wait_for_result(lambda: torn_name not in store.list_names("uploads"), "the deletion")
    assert second.wait_for_exit() == 0
    assert workspace.get_events("finished")[-1].weight == -(step + 20)


def test_repeated_command_of_a_finished_job_needs_no_disk(workspace):
    url = f"file://{workspace.directory}/store"
    for directory in ("first", "second"):
        options = (f"--export-dir=exports-{directory}", "--export-interval=3600", "--run-id=run-1")
        workspace.run_command(*list_run_arguments(url, *options, directory=directory, steps=5))
        assert (workspace.directory / f"exports-{directory}/final-step-5").is_dir()
    assert [event.weight for event in workspace.get_events("finished")] == [-5] * 6


def test_resume_waits_for_a_corrupt_upload_and_names_it(workspace):
    url = f"file://{workspace.directory}/store"
    workspace.run_command(*list_run_arguments(url, steps=5))
    erase_directories(workspace, "data")
    (chunk,) = workspace.directory.glob("store/uploads/step-0000000005-*/rank-0/chunk-0")
    content = chunk.read_bytes()
    chunk.write_bytes(b"\x01" + content[1:])
    launcher = workspace.start_command(*list_run_arguments(url, steps=9))
    launcher.wait_for_matches("stalled: .*chunk-0 does not match its checksum")
    chunk.write_bytes(content)
    assert launcher.wait_for_exit() == 0
    assert workspace.get_events("finished")[-1].weight == -9


@pytest.mark.parametrize("uses_witness", [True, False])
def test_restart_needs_the_store_unless_no_witness_is_set(workspace, s3_server, uses_witness):
    url, options = s3_server.create_bucket(), () if uses_witness else ("--no-witness",)
    workspace.run_command(*list_run_arguments(url, *options, steps=3))
    s3_server.refused_text = ""
    launcher = workspace.start_command(*list_run_arguments(url, *options))
    if uses_witness:
        launcher.wait_for_matches(f"stalled: .*waiting for the store {url}.*recover --force")
        s3_server.refused_text = None
    assert wait_for_steps(launcher.wait_for_address(), 0, 1, 2).upload.has_witness == uses_witness


def test_new_pool_machines_continue_the_finished_job_of_a_running_service(workspace):
    url = f"file://{workspace.directory}/store"
    _, quorum = workspace.start_service(3, f"--checkpoint-url={url}", "--heartbeat-timeout=20")
    shared = ("run", "--pool", "--members-per-machine=1", "--standbys=0", f"--quorum={quorum}")
    for steps in (5, 9):
        program = create_program_command(steps=steps)
        machines = [
            workspace.start_command(*shared, f"--data-dir=disk-{steps}-{index}", *program)
            for index in range(3)
        ]
        assert [machine.wait_for_exit() for machine in machines] == [0] * 3
    assert [event.weight for event in workspace.get_events("finished")] == [-5] * 3 + [-9] * 3

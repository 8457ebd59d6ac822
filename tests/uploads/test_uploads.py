"""Jobs with --checkpoint-url, as users start them."""

import shutil
import signal
from contextlib import closing
from pathlib import Path

import numpy as np
import pytest
from jobs.support import wait_for_result
from launcher.commands import Workspace, create_program_command, wait_for_steps
from uploads.minio_server import ACCESS_KEY_ID, SECRET_KEY
from uploads.stores import SESSION_TOKEN

from epochfence.checkpoint.export import load_export
from epochfence.objectstore.client import open_store
from epochfence.objectstore.index import read_index
from epochfence.protocol.records import parse_addresses
from epochfence.transport.client import fetch_status


def list_run_arguments(url, *options, directory="data", **program):
    shared = ("run", "--groups=3", "--heartbeat-timeout=20", f"--data-dir={directory}")
    return (*shared, f"--checkpoint-url={url}", *options, *create_program_command(**program))


def get_status(quorum):
    return fetch_status(parse_addresses(quorum))


def list_uploaded_steps(url):
    index = read_index(open_store(url, 60))
    return [upload.step for upload in index.uploads] if index else []


def export_weight(workspace, url, *options, rank=0):
    output = workspace.directory / f"export-{len(workspace.commands)}"
    workspace.run_command("export", f"--checkpoint-url={url}", f"--output={output}", *options)
    state = {"weights": np.zeros(16, np.float32)}
    return load_export(output, rank, state), state["weights"][0]


def assert_no_credential_is_stored(workspace):
    for path in filter(Path.is_file, workspace.directory.rglob("*")):
        content = path.read_bytes() if path.stat().st_size < 1 << 24 else b""
        assert not any(s.encode() in content for s in (ACCESS_KEY_ID, SECRET_KEY, SESSION_TOKEN))


def test_upload_interval_and_retained_uploads_leave_exportable_steps(workspace, checkpoint_url):
    options = ("--group-size=2", "--upload-interval=0.1", "--retained-uploads=2")
    workspace.set_flag("hold-last-step")
    launcher = workspace.start_command(*list_run_arguments(checkpoint_url, *options, steps=200))
    launcher.wait_for_matches("uploaded step", 3)
    (workspace.directory / "hold-last-step").unlink()
    assert launcher.wait_for_exit() == 0
    shutil.rmtree(workspace.directory / "data")
    older, newest = list_uploaded_steps(checkpoint_url)
    info, weight = export_weight(workspace, checkpoint_url, "--parallel-ranks=2", rank=1)
    assert (newest, info.step, weight, info.batch_count) == (200, 200, -200, 600)
    assert export_weight(workspace, checkpoint_url, f"--step={older}")[1] == -older
    assert len(open_store(checkpoint_url, 60).list_names("uploads")) <= 3


def test_signalled_job_outlasts_its_drain_timeout_to_upload_its_last_step(workspace, s3_server):
    url = s3_server.create_bucket()
    launcher = workspace.start_command(*list_run_arguments(url, "--drain-timeout=3"))
    launcher.wait_for_matches("uploaded step")
    quorum = launcher.wait_for_address()
    wait_for_steps(quorum, 0, 1, 2)
    assert get_status(quorum).upload.age_seconds > 0
    assert "The newest upload in" in workspace.run_command("status", f"--quorum={quorum}").stdout
    s3_server.held_text = "/chunk-"
    launcher.process.terminate()
    launcher.wait_for_matches("extending the drain, since the last step")
    s3_server.release_requests()
    assert launcher.wait_for_exit() == 128 + signal.SIGTERM
    (step,) = map(int, launcher.wait_for_matches(r"stopped at saved step (\d+)"))
    assert list_uploaded_steps(url)[-1] == step


def test_hung_store_delays_no_step_and_torn_upload_is_not_visible(workspace, s3_server):
    url = s3_server.create_bucket()
    s3_server.held_text = "/manifest"
    launcher = workspace.start_command(*list_run_arguments(url))
    quorum = launcher.wait_for_address()
    wait_for_result(lambda: s3_server.held_count, "a held request")
    upload = wait_for_steps(quorum, 0, 1, 2).upload
    assert upload.step is None and upload.running_step is not None
    command = workspace.run_command("export", f"--checkpoint-url={url}", "-o", "out", exit_code=2)
    assert "has no complete upload" in command.stderr
    s3_server.release_requests()
    launcher.wait_for_matches("uploaded step")


def test_failed_last_upload_is_an_error_that_the_repeated_command_repairs(workspace, s3_server):
    url = s3_server.create_bucket()
    s3_server.refused_text = "/uploads/"
    failed = workspace.run_command(*list_run_arguments(url, steps=5), exit_code=1)
    assert "saved step 5 is only on the data directories" in failed.stderr
    assert "SignatureDoesNotMatch" in failed.stderr
    s3_server.refused_text = None
    workspace.run_command(*list_run_arguments(url, steps=5))
    assert list_uploaded_steps(url) == [5]
    assert_no_credential_is_stored(workspace)


@pytest.mark.parametrize(
    ("variable", "value", "code"),
    [
        ("AWS_ACCESS_KEY_ID", f"{ACCESS_KEY_ID}\n", "AWS_ACCESS_KEY_ID contains whitespace"),
        ("AWS_ACCESS_KEY_ID", SESSION_TOKEN, "InvalidAccessKeyId"),
        ("AWS_SECRET_ACCESS_KEY", SESSION_TOKEN, "SignatureDoesNotMatch"),
        ("AWS_SESSION_TOKEN", SESSION_TOKEN, "InvalidTokenId"),
    ],
    ids=["newline", "key id", "secret", "token"],
)
def test_wrong_credential_is_named_by_its_error_and_loses_nothing(
    workspace, s3_server, variable, value, code
):
    url, environment = s3_server.create_bucket(), {variable: value}
    workspace.run_command(*list_run_arguments(url, steps=3))
    launcher = workspace.start_command(*list_run_arguments(url, steps=6), **environment)
    launcher.wait_for_matches(f"stalled: .*waiting for the store .*{code}")
    quorum = f"--quorum={launcher.wait_for_address()}"
    assert code in workspace.run_command("status", quorum, "--json").stdout
    workspace.run_command("incidents", quorum, "--json")
    export = ("export", f"--checkpoint-url={url}", "-o", "out")
    assert code in workspace.run_command(*export, exit_code=5, **environment).stderr
    launcher.process.terminate()
    launcher.wait_for_exit()
    workspace.run_command(*list_run_arguments(url, steps=6))
    assert export_weight(workspace, url)[1] == -6
    assert_no_credential_is_stored(workspace)


@pytest.mark.parametrize("fault", ["conflict", "lost response"])
def test_job_repeats_index_writes_that_fail_or_lose_their_response(workspace, s3_server, fault):
    """The library repeats a write after status 500, and then conflicts with its own object."""
    url = s3_server.create_bucket()
    for steps in (3, 6):
        s3_server.index_faults = [fault, None] * 20
        arguments = list_run_arguments(url, "--run-id=1", directory=f"data-{steps}", steps=steps)
        workspace.run_command(*arguments)
        assert len(s3_server.index_faults) < 38
        assert read_index(open_store(url, 60)).is_sealed
        assert export_weight(workspace, url)[1] == -steps


def test_new_job_waits_for_a_store_that_refuses_it(workspace, s3_server):
    url = s3_server.create_bucket()
    s3_server.refused_text, s3_server.condition_fault = "", "ignored"
    launcher = workspace.start_command(*list_run_arguments(url, steps=5))
    launcher.wait_for_matches("stalled: .*waiting for the store .*SignatureDoesNotMatch")
    s3_server.refused_text = None
    launcher.wait_for_matches("stalled: .*does not support conditional writes")
    assert get_status(launcher.wait_for_address()).saved_step is None
    s3_server.condition_fault = None
    assert launcher.wait_for_exit() == 0


def test_second_job_does_not_use_the_checkpoint_url_of_another(workspace):
    url = f"file://{workspace.directory}/store"
    first = workspace.start_command(*list_run_arguments(url))
    first.wait_for_matches("uploaded step")
    job_id = get_status(first.wait_for_address()).job_id
    second = workspace.start_command(*list_run_arguments(url, directory="second"))
    second.wait_for_matches(f"stalled: .*belongs to job {job_id}")

    workspace.run_command(*list_run_arguments("none", directory="third", steps=3))
    third = workspace.run_command(*list_run_arguments(url, directory="third", steps=9), exit_code=1)
    assert "give each job its own --checkpoint-url" in third.stderr
    assert export_weight(workspace, url)[0].job_id == job_id


def test_stored_job_keeps_its_url_and_a_corrupt_upload_is_not_exported(workspace):
    url = f"file://{workspace.directory}/store"
    workspace.run_command(*list_run_arguments(url, steps=3))
    workspace.run_command("run", "--groups=3", "--data-dir=data", *create_program_command(steps=7))
    assert list_uploaded_steps(url)[-1] == 7
    (chunk,) = workspace.directory.glob("store/uploads/step-0000000007-*/rank-0/chunk-0")
    chunk.write_bytes(b"\x01" + chunk.read_bytes()[1:])
    command = workspace.run_command("export", f"--checkpoint-url={url}", "-o", "out", exit_code=5)
    assert "chunk-0 does not match its checksum" in command.stderr
    assert not (workspace.directory / "out").exists()


def test_member_with_another_store_at_the_same_url_completes_no_upload(workspace):
    """Each process resolves this URL in its own working directory, like an absent mount."""
    url = "file:///proc/self/cwd/store"
    _, quorum = workspace.start_service(1, f"--checkpoint-url={url}", "--heartbeat-timeout=20")
    (workspace.directory / "machine").mkdir()
    member = Workspace(workspace.directory / "machine")
    with closing(member):
        arguments = ("run", f"--quorum={quorum}", "--group=0", "--standbys=0", "--data-dir=data")
        launcher = member.run_command(*arguments, *create_program_command(steps=3), exit_code=1)
    assert "on this machine is not the store of the service" in launcher.stderr
    assert list_uploaded_steps(f"file://{workspace.directory}/store") == []

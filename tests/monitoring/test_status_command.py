import json
import signal

import msgspec
import pytest
from monitoring.monitored_job import EPOCHFENCE, MARKUP_NAME, wait_until
from msgspec.structs import replace
from rich.console import Console

from epochfence.cli.errors import ExitCode
from epochfence.monitoring.advice import STALL_ADVICE
from epochfence.monitoring.terminal import render_status
from epochfence.protocol.records import HealProgress
from epochfence.protocol.status import Status, TransferStatus

ESCAPED_NAME = MARKUP_NAME.replace("\x1b", r"\x1b")


def render_text(status):
    console = Console(width=80, color_system=None)
    with console.capture() as capture:
        console.print(render_status(status))
    return capture.get()


def test_status_shows_a_training_job(job):
    job.start_service(2)
    for group in range(2):
        job.start_member(group)
    job.wait_for_training(2)
    status = msgspec.json.decode(job.run_status("--json").stdout, type=Status)
    assert status.groups == (0, 1)
    assert status.saved_step >= 1
    output = job.run_status().stdout
    assert "2 of 2 groups active" in output
    assert "job started" in output


def test_job_text_is_printed_literally(job):
    job.start_diverging_job()
    output = job.run_status().stdout
    assert ESCAPED_NAME in output
    assert STALL_ADVICE["checksum_mismatch"] in output
    assert "\x1b" not in output


def test_unreachable_service_and_wrong_token_have_exit_codes(job):
    assert job.run_status().returncode == ExitCode.UNREACHABLE
    token_file = job.directory / "token"
    token_file.write_text("the-token-of-this-test")
    job.start_service(2, "--token-file", token_file)
    assert job.run_status("--watch").returncode == ExitCode.REFUSED
    assert job.run_status("--token-file", token_file).returncode == ExitCode.SUCCESS


@pytest.mark.parametrize("is_json", [False, True])
def test_watch_survives_a_service_restart(job, is_json):
    def has_printed_term(term):
        lines = job.read_lines("watch.out")
        if is_json:
            return term in [json.loads(line)["term"] for line in lines]
        return any(f"term {term}" in line for line in lines)

    service = job.start_service(2)
    options = ["--quorum", job.quorum, "--watch", *(["--json"] if is_json else [])]
    watch = job.start_process("watch", [*EPOCHFENCE, "status", *options])
    wait_until(lambda: has_printed_term(1))
    service.kill()
    service.wait()
    wait_until(
        lambda: "cannot reach" in str(job.read_lines("watch.log" if is_json else "watch.out"))
    )
    job.start_service(2)
    wait_until(lambda: has_printed_term(2))
    watch.send_signal(signal.SIGINT)
    assert watch.wait() == 0


def test_large_job_fits_a_screen_and_shows_the_one_problem(create_initial_status):
    status = create_initial_status(2048)
    groups = [
        replace(g, state="hung" if g.group == 77 else "training") for g in status.group_details
    ]
    progress = HealProgress(total_bytes=4_000_000, verified_bytes=1_000_000)
    transfers = [
        TransferStatus("id", 1, group, 10, tuple(range(2000)), progress, 1e6, 3.0, group == 99)
        for group in range(100)
    ]
    text = render_text(replace(status, group_details=tuple(groups), transfers=tuple(transfers)))
    assert len(text.splitlines()) <= 40
    assert "    0 ######## #!###### " in text
    assert "Transfers (5 of 100)" in text
    assert "99 10 2000 groups 1.0 MB/s 3.0 s 25% of 4.0 MB; FALLING" in " ".join(text.split())

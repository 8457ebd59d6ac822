"""The launcher of an added group starts before a restarted service has learned of the growth."""

import os
import signal

from jobs.support import wait_for_result
from launcher.commands import create_program_command, wait_for_steps

from epochfence.protocol.records import parse_addresses
from epochfence.transport.client import fetch_status


def test_launcher_waits_for_the_repeated_resize_command(workspace):
    service, quorum = workspace.start_service(3)
    run = ("run", f"--quorum={quorum}", "--data-dir=data", "--standbys=0")
    workspace.start_command(*run, "--group=0", "--group=1", "--group=2", *create_program_command())
    wait_for_steps(quorum, 0, 1, 2)
    # With this minimum, the request cannot be recorded before the added group has healed.
    options = (f"--quorum={quorum}", "--groups=4", "--min-replicas=4", "--service-command-updated")
    resize = workspace.start_command("resize", *options)
    wait_for_result(lambda: fetch_status(parse_addresses(quorum)).operation, "the request")
    resize.process.send_signal(signal.SIGSTOP)
    service.process.kill()
    service.wait_for_exit()
    added = workspace.start_command(*run, "--group=3", *create_program_command())
    workspace.start_service(3, f"--listen={quorum}")
    added.wait_for_matches("--group=3 is outside")
    resize.process.send_signal(signal.SIGCONT)
    wait_for_steps(quorum, 0, 1, 2, 3)
    assert resize.wait_for_exit() == 0


def test_waiting_resize_does_not_apply_to_the_next_job_at_its_address(workspace):
    def start_job(name, *options):
        launcher = workspace.start_command(
            "run", "--groups=3", f"--data-dir={name}", *options, *create_program_command()
        )
        wait_for_steps(quorum := launcher.wait_for_address(), 0, 1, 2)
        return launcher, quorum

    first, quorum = start_job("first", "--group=0", "--group=1", "--group=2")
    options = (f"--quorum={quorum}", "--groups=4", "--min-replicas=4", "--service-command-updated")
    resize = workspace.start_command("resize", *options)
    wait_for_result(lambda: fetch_status(parse_addresses(quorum)).operation, "the request")
    resize.process.send_signal(signal.SIGSTOP)
    os.kill(int(first.wait_for_matches(r"quorum service \(pid (\d+)")[0]), signal.SIGKILL)
    first.process.terminate()
    first.wait_for_exit()
    start_job("second", f"--listen={quorum}")
    resize.process.send_signal(signal.SIGCONT)
    assert resize.wait_for_exit() == 4
    assert wait_for_steps(quorum, 0, 1, 2).group_count == 3

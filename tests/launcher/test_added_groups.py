"""The launcher of an added group starts before a restarted service has learned of the growth."""

import signal

from jobs.support import wait_for_result
from launcher.commands import create_program_command, wait_for_steps

from epochfence.protocol.records import parse_addresses
from epochfence.transport.client import fetch_status


def test_launcher_waits_for_the_repeated_resize_command(workspace):
    service, quorum = workspace.start_service(1)
    run = ("run", f"--quorum={quorum}", "--data-dir=data", "--standbys=0")
    workspace.start_command(*run, "--group=0", *create_program_command())
    wait_for_steps(quorum, 0)
    # With this minimum, the request cannot be recorded before the added group has healed.
    options = (f"--quorum={quorum}", "--groups=2", "--min-replicas=2")
    resize = workspace.start_command("resize", *options)
    wait_for_result(lambda: fetch_status(parse_addresses(quorum)).operation, "the request")
    resize.process.send_signal(signal.SIGSTOP)
    service.process.kill()
    service.wait_for_exit()
    added = workspace.start_command(*run, "--group=1", *create_program_command())
    workspace.start_service(1, f"--listen={quorum}")
    added.wait_for_matches("--group=1 is outside")
    resize.process.send_signal(signal.SIGCONT)
    wait_for_steps(quorum, 0, 1)
    assert resize.wait_for_exit() == 0

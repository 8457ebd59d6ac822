"""Two launchers claim one index of a group that spans machines."""

import signal

from launcher.commands import create_program_command, wait_for_steps


def test_returning_launcher_yields_to_its_replacement(workspace):
    service, quorum = workspace.start_service(2, "--min-replicas=1")

    def start_launcher(index, machine):
        options = (f"--quorum={quorum}", "--group-size=2", "--launcher-count=4", "--standbys=0")
        identity = (f"--launcher-index={index}", f"--data-dir=machine-{machine}")
        return workspace.start_command("run", *options, *identity, *create_program_command())

    *others, returning = [start_launcher(index, index) for index in range(4)]
    wait_for_steps(quorum, 0, 1)
    # The restart drops the stopped launcher's connection, as a long partition does.
    returning.process.send_signal(signal.SIGSTOP)
    service.process.kill()
    service.wait_for_exit()
    workspace.start_service(2, "--min-replicas=1", f"--listen={quorum}")
    wait_for_steps(quorum, 0, 1)
    workspace.start_program("kill", "-9", *returning.get_child_pids()).wait_for_exit()
    wait_for_steps(quorum, 0)
    others.append(start_launcher(3, machine=4))
    wait_for_steps(quorum, 0, 1)
    start_count = len(workspace.get_events("started"))

    returning.process.send_signal(signal.SIGCONT)
    returning.wait_for_matches("another process replaced launcher 1 of group 1")
    assert returning.wait_for_exit() == 4
    wait_for_steps(quorum, 0, 1)
    assert [launcher.process.poll() for launcher in others] == [None] * 4
    assert len(workspace.get_events("started")) == start_count

"""Launchers that resume a stored job."""

from itertools import islice

from jobs.known_issues import check_promise
from jobs.support import iter_free_ports, wait_for_result
from launcher.commands import create_program_command, is_alive, wait_for_steps


def test_printed_data_directory_has_the_groups_of_all_launchers(workspace):
    quorum = f"127.0.0.1:{next(iter_free_ports())}"
    options = ("--groups=2", f"--quorum={quorum}", f"--listen={quorum}", *create_program_command())
    variables = {"SLURM_NTASKS": 2, "SLURM_NODEID": 0}
    first, _ = (
        workspace.start_command("run", *options, SLURM_PROCID=i, SLURM_LOCALID=i, **variables)
        for i in range(2)
    )
    wait_for_steps(quorum, 0, 1)
    (printed,) = first.wait_for_matches(r"repeat the command with --data-dir (\S+)")
    names = sorted(path.name for path in (workspace.directory / printed).glob("group-*"))
    check_promise(names == ["group-0", "group-1"], names)


def test_empty_launcher_of_a_grown_job_waits_for_the_recovery(workspace):
    """The job has grown from 3 groups to 4, and no group with its records has reported yet."""
    _, quorum = workspace.start_service(3)
    options = (f"--quorum={quorum}", "--groups=4", "--group=0", "--data-dir=empty")
    launcher = workspace.start_command("run", *options, *create_program_command())
    wait_for_result(lambda: launcher.process.poll() == 2 or workspace.get_events("started"))
    check_promise(launcher.process.poll() is None, launcher.stderr)


def test_launcher_starts_its_group_after_a_power_loss_without_the_service(workspace):
    addresses = [f"127.0.0.1:{port}" for port in islice(iter_free_ports(), 2)]
    service, _ = workspace.start_service(3, f"--listen={addresses[0]}")
    quorum = ",".join(addresses)

    def start_launcher(index, standby_count):
        options = (f"--launcher-index={index}", "--launcher-count=3", f"--data-dir=data-{index}")
        arguments = (f"--quorum={quorum}", f"--standbys={standby_count}", *options)
        return workspace.start_command("run", *arguments, *create_program_command())

    # A standby stores the job only in a takeover, which load must not cause in the first run.
    launchers = [start_launcher(index, 0) for index in range(3)]
    wait_for_steps(quorum, 0, 1, 2)
    for command in (*launchers, service):
        command.process.kill()
        command.wait_for_exit()
    wait_for_result(lambda: not any(map(is_alive, launchers[1].get_child_pids())))
    start_count = len(workspace.get_events("started", group=1))
    launcher = start_launcher(1, 1)

    def has_restarted():
        return len(workspace.get_events("started", group=1)) > start_count

    # A standby takes over only by the votes of groups, which would start at the first warning.
    wait_for_result(lambda: has_restarted() or launcher.stderr.count("waiting for the quorum") > 1)
    check_promise(has_restarted(), launcher.stderr)

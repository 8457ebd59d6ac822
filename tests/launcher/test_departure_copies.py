"""`drain` and `cordon` return once the disk that leaves may be erased."""

import shutil

import pytest
from launcher.commands import create_program_command, wait_for_steps
from launcher.test_pool import start_pool

from epochfence.launcher.errors import ExitCode
from epochfence.protocol.records import parse_addresses
from epochfence.transport.client import fetch_status


def list_copy_counts(quorum):
    status = fetch_status(parse_addresses(quorum))
    assert status.retained_checkpoints
    return {status.copy_count, *(point.copy_count for point in status.retained_checkpoints)}


def test_job_rolls_back_without_the_disks_of_three_concurrent_drains(workspace):
    options = ("--groups=6", "--min-replicas=3", "--heartbeat-timeout=30", "--data-dir=data")
    launcher = workspace.start_command("run", *options, *create_program_command())
    wait_for_steps(quorum := launcher.wait_for_address(), *range(6))
    groups = (0, 2, 4)  # These are the holders of one chunk.
    drains = [workspace.start_command("drain", group, f"--quorum={quorum}") for group in groups]
    assert [drain.wait_for_exit() for drain in drains] == [0, 0, 0]
    assert list_copy_counts(quorum) == {3}
    for group in groups:
        shutil.rmtree(workspace.directory / "data" / f"group-{group}", ignore_errors=True)
    listing = workspace.run_command("rollback", "--list", f"--quorum={quorum}").stdout
    assert listing.startswith("step 0:") and "verified copies: 3" in listing
    workspace.run_command("rollback", "--to-step=0", "--yes", f"--quorum={quorum}")


@pytest.mark.parametrize("command", ["cordon", "drain"])
def test_departure_from_three_groups_waits_until_the_spare_has_all_copies(workspace, command):
    pool = start_pool(workspace, 3, 1, 1)
    name, spare = pool.find_name(1), pool.find_name(None)
    pool.wait_for_state(spare, "spare")
    pool.run_command(command, pool.get_id(name) if command == "cordon" else 1)
    assert list_copy_counts(pool.quorum) == {3} and pool.get_positions()[spare] == 1
    target = pool.get_id(spare) if command == "cordon" else 1
    result = pool.run_command(command, target, "--timeout=10", exit_code=ExitCode.REFUSED)
    assert "would have fewer than 3 copies" in result.stderr


def test_cordon_is_not_confirmed_while_a_copy_is_missing(workspace):
    pool = start_pool(workspace, 3, 1, 0)
    machine_id = pool.get_id(pool.find_name(1))
    result = pool.run_command("cordon", machine_id, "--force")
    assert f"keep the data directory of machine {machine_id}" in result.stderr
    cordon = workspace.start_command("cordon", machine_id, f"--quorum={pool.quorum}")
    cordon.wait_for_matches("only 2 of the required 3 groups store stripes")
    pool.start_machine("spare")
    assert cordon.wait_for_exit() == 0 and list_copy_counts(pool.quorum) == {3}

"""A program's next Replica belongs to the run after the one that its previous Replica has left."""

import pytest
from launcher.test_run_end import create_command

from epochfence.protocol.records import parse_addresses
from epochfence.transport.client import fetch_status


def start_members(workspace, quorum):
    """Without a launcher, nothing else tells a member its run."""
    variables = {"EPOCHFENCE_QUORUM": quorum, "EPOCHFENCE_DATA_DIR": "data"}
    variables |= {"EPOCHFENCE_RANK": 0, "EPOCHFENCE_RESTART_COUNT": 0}
    command = create_command([10], [12])[1:]
    return [
        workspace.start_program(*command, environment={**variables, "EPOCHFENCE_GROUP": group})
        for group in range(3)
    ]


@pytest.mark.parametrize("is_name_shared", [True, False])
def test_replica_that_opens_after_the_end_of_its_run_starts_no_other(workspace, is_name_shared):
    _, quorum = workspace.start_service(3, "--heartbeat-timeout=30")
    flags = ["hold-open-12-2", *["share-name"] * is_name_shared]
    flags += [f"break-stage-{stage}-at-6-{group}" for stage in range(2) for group in range(3)]
    for flag in flags:
        workspace.set_flag(flag)
    *others, lagging = start_members(workspace, quorum)
    assert [member.wait_for_exit() for member in others] == [0, 0]
    (workspace.directory / "hold-open-12-2").unlink()
    assert lagging.wait_for_exit() == 0
    assert workspace.wait_for_event("loop_ended", group=2, final_step=12).index == 5
    status = fetch_status(parse_addresses(quorum))
    assert (status.ended_run_count, status.is_finished) == (2, True)

    for path in workspace.directory.glob("break-stage-1-*"):
        path.unlink()
    assert [member.wait_for_exit() for member in start_members(workspace, quorum)] == [0, 0, 0]
    assert fetch_status(parse_addresses(quorum)).saved_step == 12

"""The ranks of a restarted group are not sent to the address of a lost machine."""

import pytest
from scenarios.scripted_job import ADDRESS, ScriptedJob

from epochfence.protocol.records import Address
from epochfence.protocol.service_messages import Hello, Redirect

NEW_ADDRESS = Address("127.0.0.2", 1)


@pytest.mark.parametrize(
    ("launcher_id", "silent_seconds", "expected"),
    [("new", 3, NEW_ADDRESS), ("old", 3, ADDRESS), (None, 3, ADDRESS), ("new", 0, ADDRESS)],
)
def test_rank_of_a_later_start_waits_for_its_own_leader(launcher_id, silent_seconds, expected):
    job = ScriptedJob()
    job.send_message(10, Hello(0, 0, 2, 1, ADDRESS, launcher_id="old"))
    job.run_for(silent_seconds)
    job.send_message(11, Hello(0, 1, 2, 2, NEW_ADDRESS, launcher_id=launcher_id))
    job.send_message(12, Hello(0, 0, 2, 3, NEW_ADDRESS, launcher_id="new"))
    assert [each.leader for each in job.get_messages(Redirect, 11)] == [expected]

"""Different run ids are accepted only between processes that both know the job."""

import pytest

from epochfence.transport.credentials import Credentials, find_label_conflict


@pytest.mark.parametrize(
    ("server", "is_refused"),
    [
        (Credentials(run_id="B"), True),
        (Credentials(run_id="A"), False),
        (Credentials(), False),
        (Credentials(run_id="B", job_id="job"), False),
        (Credentials(run_id="B", group=1), False),
    ],
)
def test_service_of_another_run_adopts_no_job_from_its_members(server, is_refused):
    member = Credentials(run_id="A", job_id="job", group=1)
    conflict = find_label_conflict(member.create_label(), server.create_label())
    assert (conflict is not None) == is_refused

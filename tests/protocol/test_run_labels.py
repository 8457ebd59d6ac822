"""Different run ids are accepted only between processes that both know the job."""

import pytest
from jobs.known_issues import check_promise, parametrize_trigger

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


@pytest.mark.parametrize(
    ("service_run_id", "recorded_run_id", "is_refused"),
    [
        ("", "A", True),
        ("", "", False),
        ("", "earlier", False),
        (None, "A", False),
        ("earlier", "earlier", False),
        ("B", "earlier", True),
    ],
)
def test_service_without_a_job_is_compared_with_the_recorded_run_id(
    service_run_id, recorded_run_id, is_refused
):
    leader = Credentials("", "A", job_id="job", find_recorded_run_id=lambda: recorded_run_id)
    service = Credentials(run_id=service_run_id)
    conflict = find_label_conflict(leader.create_label(), service.create_label())
    assert (conflict is not None) == is_refused


@parametrize_trigger("run_id", "A", "", "it looks like the job's own service with an empty disk")
def test_service_of_another_run_without_an_id_is_refused(run_id):
    leader = Credentials(run_id=run_id, job_id="job", find_recorded_run_id=lambda: run_id)
    check_promise(find_label_conflict(leader.create_label(), Credentials(run_id="").create_label()))


@parametrize_trigger("run_id", "A", "B", "it looks like the service of another run")
def test_replacement_service_accepts_the_launchers_of_its_job(run_id):
    launcher, service = Credentials(run_id="A", job_id="job"), Credentials(run_id=run_id)
    check_promise(find_label_conflict(launcher.create_label(), service.create_label()) is None)

"""Different run ids are accepted only between processes that both know the job."""

from pathlib import Path

import pytest
from jobs.known_issues import check_promise, parametrize_trigger

from epochfence.transport.credentials import Credentials, derive_run_id, find_label_conflict

OWN_ID, OTHER_ID = derive_run_id(Path("own")), derive_run_id(Path("other"))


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


@pytest.mark.parametrize(
    ("run_id", "recorded_run_id"), [("A", "A"), ("", OWN_ID), ("A", OWN_ID), (OWN_ID, None)]
)
def test_service_of_another_run_without_an_id_is_refused(run_id, recorded_run_id):
    leader = Credentials(run_id=run_id, job_id="job", find_recorded_run_id=lambda: recorded_run_id)
    conflict = find_label_conflict(
        leader.create_label(), Credentials(run_id=OTHER_ID).create_label()
    )
    assert conflict is not None and "start it with --run-id=" in conflict


@pytest.mark.parametrize(
    ("run_id", "job_id", "recorded_run_id", "service_job_id"),
    [
        pytest.param("", None, None, None, id="new member"),
        pytest.param("A", None, None, "job", id="new member in an allocation"),
        pytest.param("", "job", OWN_ID, None, id="emptied service directory"),
        pytest.param("", "job", OTHER_ID, "job", id="moved service log"),
        pytest.param(OWN_ID, "job", OTHER_ID, None, id="service of a moved launcher"),
        pytest.param("", "job", "", None, id="record of an earlier release"),
    ],
)
def test_service_with_a_derived_id_accepts_its_job(run_id, job_id, recorded_run_id, service_job_id):
    leader = Credentials(run_id=run_id, job_id=job_id, find_recorded_run_id=lambda: recorded_run_id)
    service = Credentials(run_id=OWN_ID, job_id=service_job_id)
    assert find_label_conflict(leader.create_label(), service.create_label()) is None


@parametrize_trigger("run_id", "A", "B", "it looks like the service of another run")
def test_replacement_service_accepts_the_launchers_of_its_job(run_id):
    launcher, service = Credentials(run_id="A", job_id="job"), Credentials(run_id=run_id)
    check_promise(find_label_conflict(launcher.create_label(), service.create_label()) is None)

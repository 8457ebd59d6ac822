"""A group that does not fit the job is shown with its host and the reason."""

import pytest
from monitoring.monitored_job import run_command


@pytest.mark.parametrize(
    ("environment", "attributes", "expected_reason"),
    [
        ({"EPOCHFENCE_TOKEN": "the-token-of-another-job"}, {}, "wrong token"),
        ({"EPOCHFENCE_GROUP_SIZE": "2"}, {}, "group_size=2, but the job has 1"),
        ({}, {"padding_bytes": 8}, "another layout"),
    ],
)
def test_refused_group_is_shown_until_it_joins(start_job, environment, attributes, expected_reason):
    job = start_job(token="the-token-of-this-test")
    job.remove_group(2)
    node = job.create_member(2, 0, suffix="-misconfigured")
    node.environment.update(environment)
    job.set_trainer(node, **attributes)
    job.run_until_error(node)
    status = job.require_status()
    group = status.group_details[2]
    assert group.state == "refused" and expected_reason in group.detail
    assert f"Group 2 on {group.host} was refused" in run_command(job, "status").stdout
    assert group.host.startswith("127.") and status.incidents.totals["refusal"].count == 1
    job.start(*job.get_members(2))
    job.wait_until(lambda status: len(status.groups) == 3 and not status.refusals)


def test_misconfigured_first_group_is_the_one_refused(create_job):
    """Step 0 does not wait for the refused group's state until the progress timeout."""
    job = create_job(service_options={"progress_timeout": 600})
    (first,) = job.get_members(0)
    job.set_trainer(first, padding_bytes=8)
    job.start(*job.services, first)
    first.is_exit_expected = True
    job.wait_until(lambda status: "groups 1, 2" in status.stall_reason)
    job.start(*job.get_members(1, 2))
    assert job.wait_for_groups([1, 2]).group_details[0].state == "refused"


def test_tie_refuses_no_group(create_job):
    job = create_job(group_count=2)
    first, second = job.get_all_members()
    job.set_trainer(first, padding_bytes=8)
    job.start(*job.services, first)
    job.wait_until(lambda status: "group 1" in status.stall_reason)
    job.start(second)
    job.wait_until(lambda status: "different state layouts" in status.stall_reason)
    job.set_trainer(first)
    job.restart(first)
    assert job.wait_for_groups([0, 1]).refusals == ()


def test_corrected_majority_starts_without_a_service_restart(create_job):
    job = create_job(min_replicas=3)
    *misconfigured, correct = job.get_all_members()
    job.set_trainer(*misconfigured, padding_bytes=8)
    job.start(*job.services, *misconfigured)
    assert "another layout" in job.run_until_error(correct)
    job.kill(*misconfigured)
    job.set_trainer(*misconfigured)
    job.start(correct, *misconfigured)
    assert job.wait_for_step(2).groups == (0, 1, 2)

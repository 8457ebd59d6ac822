"""A conflict in the service's log applies only to the job in which it was found."""

import pytest
from scenarios.scripted_job import ScriptedJob, create_epoch, create_report

from epochfence.protocol.records import Conflict, TermRecord


@pytest.mark.parametrize("is_same_job", [True, False])
def test_logged_conflict_stalls_only_its_own_job(is_same_job):
    epoch = create_epoch(3, 2)
    job_id = epoch.job.job_id if is_same_job else "earlier job"
    conflict = Conflict(0, {2: 20}, has_diverged_log=False, job_id=job_id)
    job = ScriptedJob(3, 2, [TermRecord(epoch.term, conflict=conflict)])
    for group in (0, 1):
        job.connect_group(group, create_report(epoch, has_current_disk=True))
    job.run_for(1)
    assert ("two histories conflict" in (job.get_status().stall_reason or "")) == is_same_job

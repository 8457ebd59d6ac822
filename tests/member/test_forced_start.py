"""A forced recovery that returns to step 0."""

import sqlite3
from contextlib import closing

from epochfence.protocol.service_messages import Recover
from epochfence.transport.client import send_command


def delete_records_from_first_commit(service):
    with closing(sqlite3.connect(service.data_directory / "quorum.sqlite3")) as log, log:
        first_commit = "SELECT MIN(sequence) FROM records WHERE kind LIKE 'commit%'"
        assert log.execute(f"DELETE FROM records WHERE sequence >= ({first_commit})").rowcount


def test_member_that_has_overwritten_its_initial_state_exits_and_restarts_the_job(start_job):
    job = start_job(group_count=2, min_replicas=1, compile_seconds=1)
    (service,), (lost, learner) = job.services, job.get_all_members()
    job.remove_group(1)
    job.wait_for_more_steps()
    job.restart(learner, wipe=True)
    job.block_trainer("compute", learner)  # In its warm-up, so its disk knows no epoch.
    job.kill(service, lost)
    job.clear_flag("compute", learner)
    delete_records_from_first_commit(service)
    job.start(service)
    job.wait_until(lambda status: "waiting for group 0" in (status.stall_reason or ""))
    assert send_command(job.addresses, job.token, Recover(force=True)).is_successful
    assert "needs an initial state" in job.run_until_error(learner)
    job.start(learner)
    job.wait_for_groups([1])
    job.kill(learner)
    (job.directory / "events.jsonl").unlink()  # The final checks assume a single history.

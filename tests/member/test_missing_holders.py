"""The status of a job whose learners have no source."""

from epochfence.monitoring.summary import create_summary
from epochfence.protocol.records import HealProgress
from epochfence.quorum.state.heal import MISSING_REPORT_SECONDS, HealState


def test_frozen_holders_of_the_saved_state_are_named(start_job):
    job = start_job(group_count=4, min_replicas=2)
    job.remove_group(0)
    job.remove_group(1)
    job.wait_for_more_steps()
    job.pause(*job.get_members(2, 3))
    job.start(*job.get_members(0, 1))
    status = job.wait_for_stall("missing_data")
    assert "no group with the saved state responds (groups 2, 3)" in status.stall_reason
    summary = create_summary(status)
    assert summary.phase == "stalled" and summary.advice.startswith("Resume or reconnect")
    job.resume(*job.get_members(2, 3))
    job.wait_for_groups(job.all_groups)


def test_missing_data_outlasts_a_new_transfer_but_not_progress():
    heal = HealState()

    def record_progress(now, **fields):
        heal.record_progress(HealProgress(**fields), now, is_at_head=False)
        return heal.get_missing_data(now)

    assert record_progress(0, verified_bytes=1, total_bytes=3, missing="chunk 1") == "chunk 1"
    assert record_progress(1) == "chunk 1"
    assert record_progress(2, verified_bytes=1, total_bytes=3) == "chunk 1"
    assert heal.get_missing_data(MISSING_REPORT_SECONDS) == ""
    assert record_progress(3, verified_bytes=2, total_bytes=3) == ""

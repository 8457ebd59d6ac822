"""Known issues in which a recovery loses saved steps, since no report or log shows them."""

from jobs.known_issues import check_promise, parametrize_trigger
from scenarios.scripted_job import (
    EMPTY_REPORT,
    ScriptedJob,
    create_report,
    create_value,
    recover_job,
)


def save_steps_without_groups(group_count, min_replicas, removed_groups):
    """Return the epoch of step 10, and the last step that the job saves after the removal."""
    job = recover_job(group_count, min_replicas)
    old_epoch = job.epoch
    job.kill_groups(*removed_groups)
    job.wait_for_epoch()
    for _ in range(5):
        job.acknowledge_step(value=create_value(job.next_step))
    assert job.commit.value.step == 15
    return old_epoch


def check_recovery_waits(job):
    job.run_for(60)
    status = job.get_status()
    check_promise(status.stall_kind == "recovering", (status.saved_step, status.groups))


@parametrize_trigger("has_old_disk", False, True, "the old disk looks like a witness of the epoch")
def test_one_old_disk_beside_empty_ones_loses_no_step(has_old_disk):
    old_report = create_report(save_steps_without_groups(3, 2, [2]))
    job = ScriptedJob(3, 2)
    job.connect_group(0, EMPTY_REPORT)
    job.connect_group(1, old_report if has_old_disk else EMPTY_REPORT)
    job.connect_group(2, old_report)
    check_recovery_waits(job)


@parametrize_trigger("has_old_memory", False, True, "a process vouches for the disk that it wrote")
def test_restored_machine_snapshot_loses_no_step(has_old_memory):
    old_epoch = save_steps_without_groups(3, 2, [2])
    job = ScriptedJob(3, 2)
    job.connect_group(1, create_report(old_epoch, has_current_disk=has_old_memory))
    job.connect_group(2, create_report(old_epoch, has_current_disk=True))
    check_recovery_waits(job)


@parametrize_trigger("group_count", 7, 3, "the original groups look like those of a new job")
def test_lost_original_groups_of_a_grown_job_start_no_new_job(group_count):
    """The job has grown from 3 groups to 7, of which groups 3 to 6 have not reported yet."""
    job = ScriptedJob(group_count, group_count // 2 + 1)
    for group in range(3):
        job.connect_group(group, EMPTY_REPORT)
    job.run_for(60)
    check_promise(job.get_status().job_id is None, job.get_status().job_id)

"""A service that lacks proof of the newest history waits, until an operator forces it."""

import sqlite3
import time
from contextlib import closing

import pytest
from jobs.job import Job
from jobs.known_issues import check_promise, parametrize_trigger
from jobs.support import wait_for_result

from epochfence.protocol.records import ProgressRecord, get_lineage_id
from epochfence.protocol.service_messages import CommandResult, Recover, Resize
from epochfence.protocol.status import Status
from epochfence.quorum.log import LOG_FILE_NAME
from epochfence.storage import DiskStore, RecordFile
from epochfence.testing.cluster import Node
from epochfence.transport.client import send_command


def send_recover(job: Job, *, force: bool) -> CommandResult:
    return send_command(job.addresses, job.token, Recover(force))


def wait_for_reason(job: Job, text: str, kind: str = "recovering") -> Status:
    return job.wait_until(
        lambda status: status.stall_kind == kind and text in status.stall_reason, description=text
    )


def count_connected_groups(status: Status) -> int:
    return sum(bool(group.host) for group in status.group_details)


def restart_empty_disk(job: Job, *nodes: Node) -> None:
    """Wipe the service and `nodes` together, so that no new process hears from an old one."""
    job.kill(job.services[0], *nodes)
    job.restart(job.services[0], *nodes, wipe=True)


def check_job_continues(job: Job, before: Status, groups, *, is_forced=False) -> Status:
    after = job.wait_for_groups(groups)
    assert get_lineage_id(after.job_id) == get_lineage_id(before.job_id)
    assert (after.job_id != before.job_id) == is_forced and after.saved_step >= before.saved_step
    job.wait_for_more_steps()
    return after


def test_force_is_refused_without_a_report(create_job):
    job = create_job()
    job.start(job.services[0])
    job.wait_for_stall("recovering")
    result = send_recover(job, force=True)
    assert not result.is_successful and "no group has reported" in result.text
    job.start(*job.get_members(0, 1))
    assert wait_for_reason(job, "waiting for group 2").job_id is None


def test_force_changes_nothing_in_a_running_job_or_below_the_minimum(start_job):
    job = start_job(min_replicas=3)
    epoch = job.require_status().epoch
    assert send_recover(job, force=True) == CommandResult(True, "no recovery is pending")
    job.kill(*job.get_members(2))
    job.wait_for_stall("below_minimum")
    result = send_recover(job, force=True)
    assert not result.is_successful and "stalled for another reason" in result.text
    assert job.wait_for_stall("below_minimum").epoch == epoch


def test_forced_new_job_admits_its_missing_group_later(create_job):
    job = create_job()
    job.start(job.services[0], *job.get_members(0, 1))
    assert wait_for_reason(job, "waiting for group 2").saved_step is None
    assert not send_recover(job, force=False).is_successful
    assert send_recover(job, force=True).is_successful
    before = job.wait_for_groups([0, 1])
    job.start(*job.get_members(2))
    check_job_continues(job, before, job.all_groups)


@pytest.mark.parametrize(("old", "new", "groups"), [(3, 2, [0, 1]), (2, 3, [0, 1, 2])])
def test_recorded_minimum_wins_until_a_resize(start_job, old, new, groups):
    job = start_job(min_replicas=old)
    service, before = job.services[0], job.require_status()
    service.command[service.command.index(f"--min-replicas={old}")] = f"--min-replicas={new}"
    job.restart(service)
    job.wait_for_log(service, f"recorded groups=3 and min_replicas={old}, not with")
    assert check_job_continues(job, before, job.all_groups).min_replicas == old
    assert send_command(job.addresses, job.token, Resize(3, new)).is_successful
    service.command[service.command.index(f"--min-replicas={new}")] = f"--min-replicas={old}"
    job.kill(*job.get_members(*set(job.all_groups) - set(groups)))
    job.restart(service, wipe=True)
    assert check_job_continues(job, before, groups).min_replicas == new


@pytest.mark.parametrize("is_resized", [False, True])
def test_force_applies_the_options_to_a_job_below_its_recorded_minimum(start_job, is_resized):
    job = start_job(min_replicas=2 if is_resized else 3)
    assert send_command(job.addresses, job.token, Resize(3, 3)).is_successful
    service, before = job.services[0], job.require_status()
    job.kill(service, *job.get_members(2))
    service.command.append("--min-replicas=2")
    job.start(service)
    wait_for_reason(job, "2 healthy groups are below min_replicas=3", "below_minimum")
    assert send_recover(job, force=True).is_successful
    forced = check_job_continues(job, before, [0, 1], is_forced=True)
    assert forced.min_replicas == 2 and "forced recovery" in forced.recent_epochs[-1].cause
    job.restart(service, wipe=True)
    check_job_continues(job, forced, [0, 1])


def test_recorded_group_count_wins_over_the_options(start_job):
    job = start_job(min_replicas=2)
    service, before = job.services[0], job.require_status()
    service.command[service.command.index("--groups=3")] = "--groups=2"
    job.restart(service)
    job.wait_for_log(service, "recorded groups=3 and min_replicas=2, not with")
    assert check_job_continues(job, before, job.all_groups).group_count == 3


def test_force_starts_an_epoch_that_a_empty_disk_group_cannot_confirm(start_job):
    job = start_job(service_count=2)
    before = job.require_status()
    job.kill(*job.get_members(1, 2))
    job.restart(*job.get_members(1), wipe=True)
    wait_for_reason(job, "waiting for group 2", "unconfirmed_epoch")
    assert send_recover(job, force=True).is_successful
    check_job_continues(job, before, [0, 1], is_forced=True)


def force_outdated_history(job: Job) -> Status:
    """Force a recovery from group 0, which missed steps. Return the status of the lost history."""
    job.wait_for_more_steps()
    job.remove_group(0)
    lost = job.wait_for_more_steps(40)
    job.kill(*job.get_members(1))
    # A blocked replay prevents the admission of group 0, so the forced history gets no epoch.
    job.set_flag("apply", *job.get_members(0))
    job.restart(job.services[0], wipe=True)
    job.start(*job.get_members(0))
    wait_for_reason(job, "waiting for group 1")
    assert send_recover(job, force=True).is_successful
    job.wait_for_event("blocked", 0, group=0)
    job.wait_for_stall("below_minimum")
    return lost


def test_late_group_with_a_newer_history_cancels_a_force_without_an_epoch(start_job):
    job = start_job(group_count=2, min_replicas=1)
    before = force_outdated_history(job)
    job.start(*job.get_members(1))
    job.wait_until(lambda status: status.epoch > before.epoch)
    check_job_continues(job, before, [1])


def test_restarted_service_keeps_the_forced_history(tmp_path):
    # The forced recovery replaces saved steps, so the checks of `Job.__exit__` do not apply.
    with closing(Job(tmp_path, group_count=2, min_replicas=1)) as job:
        job.start_all()
        job.wait_for_groups(job.all_groups)
        (forced,), (late,) = job.get_members(0), job.get_members(1)
        lost = force_outdated_history(job)
        job.kill(forced)
        job.clear_flag("apply", forced)
        job.set_trainer(forced, compute_seconds=0.5)
        job.start(forced)
        job.wait_for_groups([0])
        job.block_trainer("compute", forced)
        job.kill(job.services[0])
        job.start(late, job.services[0])
        assert "the job was recovered without it" in job.run_until_error(late)
        job.clear_flag("compute", forced)
        assert job.wait_for_more_steps(1).saved_step < lost.saved_step


def test_empty_disk_majority_waits_for_a_paused_holder_and_the_operator(start_job):
    job = start_job()
    job.wait_for_more_steps()
    before = job.require_status()
    job.pause(*job.get_members(0))
    restart_empty_disk(job, *job.get_members(1, 2))
    status = wait_for_reason(job, "waiting for group 0")
    assert (status.job_id, status.saved_step) == (None, None)
    job.resume(*job.get_members(0))
    wait_for_reason(job, "not on the disks of groups 1, 2; waiting for their data directories")
    assert send_recover(job, force=True).is_successful
    job.wait_until(lambda status: status.epoch > before.epoch)
    check_job_continues(job, before, job.all_groups, is_forced=True)


def test_empty_disk_leaders_do_not_restart_a_job_whose_other_ranks_kept_their_disks(start_job):
    job = start_job(group_count=2, group_size=2)
    job.wait_for_more_steps()
    job_id = job.require_status().job_id
    job.kill(*job.get_all_members())
    restart_empty_disk(job, *(node for node in job.get_all_members() if node.rank == 0))
    job.start_all()
    status = wait_for_reason(job, f"belong to job {job_id}")
    job.wait_until(lambda status: count_connected_groups(status) == 2)
    status = job.wait_until(lambda later: later.uptime_seconds > status.uptime_seconds + 1)
    assert (status.stall_kind, status.job_id, status.epoch) == ("recovering", None, 0)


@pytest.mark.parametrize("damage", ["header", "record"])
def test_corrupt_service_log_is_replaced_in_the_same_epoch(start_job, damage):
    job = start_job()
    service, before = job.services[0], job.require_status()
    job.kill(service)
    path = service.data_directory / LOG_FILE_NAME
    # Closing the database also moves its write-ahead log into the main file.
    with closing(sqlite3.connect(path)) as database, database:
        database.execute("UPDATE records SET crc = crc + ?", [damage == "record"])
    if damage == "header":
        path.write_bytes(b"\xff" * 16 + path.read_bytes()[16:])
    job.start(service)
    after = check_job_continues(job, before, job.all_groups)
    assert after.epoch == before.epoch
    assert list(service.data_directory.glob(f"{LOG_FILE_NAME}.corrupt-*"))


def test_complete_adopted_step_is_not_reported_as_missing(start_job):
    """`recover --force` drops the adopted step during a `missing_data` stall."""
    job = start_job()
    service, silent = job.services[0], job.get_members(2)
    step = job.block_trainer("apply", *silent)
    for group in (0, 1):
        job.wait_for_event("compute", group=group, index=step + 1)
    job.kill(service)
    job.clear_flag("apply", *silent)
    job.wait_for_event("compute", group=2, index=step + 1)
    job.pause(*silent)
    job.start(service)
    stall_kinds = set()
    job.wait_until(lambda status: stall_kinds.add(status.stall_kind) or status.groups == (0, 1))
    assert "missing_data" not in stall_kinds


def test_learner_disk_keeps_empty_disk_groups_from_restarting_the_job(start_job):
    job = start_job(group_count=2, padding_bytes=4 << 20)
    job_id = job.require_status().job_id
    job.start_slow_heal(1, copy_seconds=30)
    job.wait_for_copy(0.02)
    job.kill(*job.get_members(1))
    restart_empty_disk(job, *job.get_members(0))
    job.start_all()
    status = wait_for_reason(job, f"the disks of group 1 belong to job {job_id}")
    assert (status.job_id, status.epoch) == (None, 0)


def kill_job_after_commit(job: Job) -> int:
    """Lose the only durable commit record of the last saved step, and return that step."""
    step = job.block_trainer("compute", *job.get_members(0)) - 1
    job.wait_for_step(step)
    job.kill(*job.nodes)
    job.wipe(*job.services)
    job.clear_flag("compute", *job.get_members(0))
    return step


@pytest.mark.parametrize("start_count", [1, 2])
def test_status_never_shows_a_lower_saved_step_after_the_service_loses_its_disk(
    start_job, start_count
):
    job = start_job(min_replicas=3)
    step, shown_steps = kill_job_after_commit(job), set()
    job.start(*job.get_members(0, 1))
    for _ in range(start_count):
        job.restart(job.services[0])
        status = job.wait_until(lambda s: "waiting for group 2" in (s.stall_reason or ""))
        shown_steps.add(status.saved_step)
    job.start_all()
    job.wait_until(
        lambda status: shown_steps.add(status.saved_step) or (status.saved_step or 0) > step
    )
    assert min(shown_steps - {None}) >= step


def test_force_drops_a_adopted_step_whose_update_is_on_no_disk(tmp_path):
    # The forced recovery replaces a saved step, so the checks of `Job.__exit__` do not apply.
    with closing(Job(tmp_path, group_count=2)) as job:
        job.start_all()
        job.wait_for_step(2)
        step = kill_job_after_commit(job)
        for node in job.get_all_members():
            with closing(DiskStore(node.data_directory, is_read_only=True)) as store:
                paths = [entry.path for entry in store.list_stripe_files() if entry.step == step]
            for path in paths:
                path.unlink()
        start_time = time.time()
        job.start_all()
        stalled = wait_for_reason(job, f"step {step} may have been saved", "missing_data")
        assert not send_recover(job, force=False).is_successful
        assert not job.get_events("saved", start_time, index=step)
        assert send_recover(job, force=True).is_successful
        after = job.wait_for_step(step + 3)
        assert get_lineage_id(after.job_id) == stalled.job_id != after.job_id
        assert f"the operator dropped step {step}" in after.recent_epochs[-1].cause
        saved = job.wait_for_event("saved", start_time, index=step)
        assert saved.state_index == step and saved.epoch > stalled.epoch
        assert not job.unexpected_exits


def get_acknowledged_step(node: Node) -> int:
    progress = RecordFile(node.data_directory / "progress", ProgressRecord, is_read_only=True)
    return progress.load().acknowledgement.value.step


@parametrize_trigger("is_forced", True, False, "a corrupt result looks like a changed apply_update")
def test_two_groups_replace_a_corrupt_acknowledgement_that_no_report_refutes(tmp_path, is_forced):
    with Job(tmp_path, group_count=2) as job:
        job.start_all()
        job.wait_for_step(1)
        service, (empty_disk, corrupt) = job.services[0], job.get_all_members()
        step = job.block_trainer("apply", corrupt)
        job.wait_for_step(step - 1)
        job.kill(service)
        job.set_flag("flip_bit_once", corrupt)
        job.clear_flag("apply", corrupt)
        wait_for_result(lambda: get_acknowledged_step(corrupt) == step, "a synced acknowledgement")
        job.restart(empty_disk, wipe=True)
        job.start(service)
        job.force_stall("only 1 groups with intact data directories persisted it")
        reason = "no group reproduces its checksum"
        if is_forced:
            job.force_stall(reason)
        else:
            status = job.wait_until(
                lambda s: reason in (s.stall_reason or "") or (s.saved_step or 0) >= step
            )
            check_promise((status.saved_step or 0) >= step, status.stall_reason)
        job.wait_for_step(step + 3)


def test_force_drops_a_corrupt_step_that_a_single_group_may_have_saved(start_job):
    job = start_job(group_count=2, min_replicas=1)
    service, (removed, corrupt) = job.services[0], job.get_all_members()
    job.remove_group(0)
    step = job.block_trainer("apply", corrupt)
    job.wait_for_step(step - 1)
    job.kill(service)
    job.set_flag("flip_bit", corrupt)  # The second application would correct a single flip.
    job.clear_flag("apply", corrupt)
    wait_for_result(lambda: get_acknowledged_step(corrupt) == step, "a synced acknowledgement")
    job.kill(corrupt)
    job.clear_flag("flip_bit", corrupt)
    job.start(service, removed, corrupt)
    assert job.wait_for_stall("checksum_mismatch").saved_step in (None, step - 1)
    assert not send_recover(job, force=False).is_successful
    assert send_recover(job, force=True).is_successful
    job.wait_for_step(step + 3)

"""Limits at which a recovery loses saved steps, since no report or log shows them."""

from jobs.known_issues import check_promise, parametrize_trigger
from msgspec.structs import replace
from scenarios.runner import ScenarioRunner
from scenarios.scripted_job import (
    ScriptedJob,
    create_report,
    create_value,
    recover_job,
)
from scenarios.test_store_identity import StoredJob
from scenarios.test_witness import start_job

from epochfence.protocol.records import Term
from epochfence.testing.simulator.invariants import InvariantError
from epochfence.testing.simulator.store import STORE_URL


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


@parametrize_trigger("has_old_memory", False, True, "a process vouches for the disk that it wrote")
def test_restored_machine_snapshot_loses_no_step(has_old_memory):
    old_epoch = save_steps_without_groups(3, 2, [2])
    job = ScriptedJob(3, 2)
    job.connect_group(1, create_report(old_epoch, has_current_disk=has_old_memory))
    job.connect_group(2, create_report(old_epoch, has_current_disk=True))
    check_recovery_waits(job)


def check_no_step_is_saved(runner, service_index):
    runner.run_script("sleep 40")
    status = runner.job.services[service_index].machine.get_status()
    check_promise(status.counters["commits"] == 0, status.saved_step)
    assert status.stall_kind == "recovering"


@parametrize_trigger("groups", "1", "1,2", "neither machine knows that it was replaced")
def test_machines_that_were_replaced_from_copies_save_no_step(groups):
    def repeat_command(command):
        return "\n".join(f"{command} {group}" for group in groups.split(","))

    runner = ScenarioRunner(seed=0)
    runner.run_script(f"""
        job group_count=3 min_replicas=2 service_count=2 has_launchers=true
        start A,0,1,2
        save-steps A 0,1,2
        {repeat_command("copy-disk")}
        {repeat_command("replace-machine")}
        start {groups}
        {repeat_command("restore-disk")}
        start {groups}
        save-steps A 0,1,2 10
        power-off A,0
        {repeat_command("restore-machine")}
        abandon-history
        start B,{groups}
    """)
    check_no_step_is_saved(runner, 1)


@parametrize_trigger("old_groups", "1", "01", "no disk has the epoch that saved the later steps")
def test_old_copies_of_all_disks_of_an_epoch_lose_no_step(old_groups):
    """Every group reports. Group 2 has its own disk, but was not a member of epoch 2."""
    runner = ScenarioRunner(seed=0)
    runner.run_script("job group_count=3 min_replicas=2\nstart A,0,1,2\nsave-steps A 0,1,2")
    runner.run_script("copy-disk 0\ncopy-disk 1\nkill 2\nsave-steps A 0,1 10\nlose-disk A")
    for group in "01":
        runner.run_script(f"{'restore-disk' if group in old_groups else 'power-off'} {group}")
    force = "force-unproven A" if old_groups == "1" else ""
    try:
        runner.run_script(f"start A,0,1,2\n{force}\nsave-steps A 0,1,2")
    except InvariantError as error:
        check_promise("epoch 2 is reused" not in str(error), error)
        raise


each_upload_age = parametrize_trigger(
    "is_uploaded", True, False, "the store has neither ordinary epochs nor steps after its upload"
)


def save_later_steps(runner, groups, is_uploaded):
    """Save steps beyond the copies. With `is_uploaded`, one of them reaches the store."""
    step = runner.job.invariants.saved_step
    runner.run_script(f"save-steps A {groups} {60 if is_uploaded else 5}")
    assert (runner.job.store.index.uploads[-1].step > step) == is_uploaded


@each_upload_age
def test_store_shows_that_a_machine_snapshot_is_old(is_uploaded):
    runner, store = start_job(options="upload_interval=5")
    epoch, commit = runner.job.invariants.last_epoch, runner.job.disks[1][0].progress.commit
    runner.run_script("kill 2")
    save_later_steps(runner, "0,1", is_uploaded)
    job = StoredJob(3, 2, checkpoint_url=STORE_URL)
    term = Term(1, 1)  # The scripted groups vote only once, so the service's term must be higher.
    uploads = [replace(each, epoch=replace(each.epoch, term=term)) for each in store.index.uploads]
    job.index = replace(store.index, term=term, uploads=tuple(uploads))
    epoch = replace(epoch, term=term)
    for group in (1, 2):
        report = create_report(epoch, commit, has_current_disk=True)
        job.connect_group(group, replace(report, layouts=epoch.job.layouts))
    check_recovery_waits(job)


@each_upload_age
def test_store_shows_that_machines_were_replaced_from_copies(is_uploaded):
    """While the store answers, this replacement is written to the witness."""
    runner, store = start_job(options="has_launchers=true upload_interval=5")
    store.is_down = True
    for group in "12":
        runner.run_script(f"copy-disk {group}\nreplace-machine {group}")
        runner._replace_disk(group, runner._backups[group])
    runner.run_script("start 1,2\nsave-steps A 0,1,2")
    store.is_down = False
    save_later_steps(runner, "0,1,2", is_uploaded)
    runner.run_script("power-off A,0\nrestore-machine 1\nrestore-machine 2")
    runner.run_script("abandon-history\nstart B,1,2")
    check_no_step_is_saved(runner, 1)


@each_upload_age
def test_store_shows_that_the_log_and_most_disks_are_old(is_uploaded):
    runner, _ = start_job(5, 3, "upload_interval=5")
    runner.run_script("\n".join(f"copy-disk {node}" for node in "A1234"))
    save_later_steps(runner, "0,1,2,3,4", is_uploaded)
    runner.run_script("\n".join(f"restore-disk {node}" for node in "A1234"))
    runner.run_script("power-off 0\nabandon-history\nstart A,1,2,3,4")
    check_no_step_is_saved(runner, 0)

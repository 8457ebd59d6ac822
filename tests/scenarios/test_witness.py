"""The rules of the witness and of the uploads, on the state machines."""

import dataclasses

import pytest
from msgspec.structs import replace
from scenarios.runner import ScenarioRunner

from epochfence.testing.simulator.store import STORE_URL


def start_job(group_count=3, min_replicas=2, options="", seed=0):
    runner, groups = ScenarioRunner(seed), ",".join(map(str, range(group_count)))
    size = f"group_count={group_count} min_replicas={min_replicas}"
    runner.run_script(f"""
        job {size} service_count=2 'checkpoint_url="{STORE_URL}"' {options}
        start A,{groups}
        save-steps A {groups} 10
        wait A upload.running_step=None
        expect A upload.step>-1
    """)
    return runner, runner.job.store


def stop_job(runner):
    for group in range(len(runner.job.members)):
        runner.job.operator.drain_group(group, force=True)
    runner.run_script("sleep 10")
    assert not any(runner.job.iter_members())


def erase_machines(runner, *groups):
    for group in groups:
        runner.job.erase_disks(group)


def require_stall(runner, service, *texts):
    count = runner.job.invariants.commit_count
    reasons = " ".join(f"'stall_reason~{text}'" for text in texts)
    runner.run_script(f"sleep 45\nexpect {service} {reasons}")
    assert runner.job.invariants.commit_count == count


@pytest.mark.parametrize("seed", range(3))
def test_five_of_six_groups_are_replaced_within_a_minute(seed):
    runner, store = start_job(6, 4, seed=seed)
    job_id, started_at = runner.job.invariants.last_epoch.job.full_id, runner.world.now
    runner.run_script("lose-disk 1,2,3,4,5\nstart 1,2,3,4,5\nsave-steps A 0,1,2,3,4,5")
    assert runner.world.now - started_at < 60 and store.witnessed_epoch_count == 1
    assert runner.job.invariants.last_epoch.job.full_id == job_id


def test_replacement_stalls_without_a_witness():
    runner, _ = start_job(options="no_witness=true")
    runner.run_script("lose-disk 1,2\nstart 1,2")
    require_stall(runner, "A", "recover --force")


def test_replacement_waits_for_the_store_and_ordinary_changes_do_not():
    runner, store = start_job()
    store.is_down = True
    runner.run_script("lose-disk 2\nsave-steps A 0,1\nstart 2\nsave-steps A 0,1,2 20")
    runner.run_script("lose-disk 1,2\nstart 1,2")
    require_stall(runner, "A", f"waiting for the store {STORE_URL}", "recover --force")
    store.is_down = False
    runner.run_script("save-steps A 0,1,2")


def test_restarted_survivor_does_not_use_the_witness():
    """Its disk could be an old copy, whose original has continued with the other two."""
    runner, store = start_job()
    runner.run_script("lose-disk 1,2\npower-off 0\nstart 0,1,2")
    require_stall(runner, "A", "recover --force")
    assert store.witnessed_epoch_count == 0


@pytest.mark.parametrize("is_store_down", [False, True])
def test_originals_do_not_continue_after_a_witnessed_epoch(is_store_down):
    runner, store = start_job(options="has_launchers=true")
    runner.run_script("""
        replace-machine 1
        replace-machine 2
        start 1,2
        wait A epoch>1
        save-steps A 0,1,2
        power-off A,0
        restore-machine 1
        restore-machine 2
    """)
    store.is_down = is_store_down
    runner.run_script("start B,1,2")
    require_stall(runner, "B", "waiting for the store" if is_store_down else "newer than epoch 2")


def test_replacements_do_not_continue_after_the_originals_have():
    runner, _ = start_job(options="has_launchers=true")
    runner.run_script("""
        reach 0 A
        reach 1,2 B
        start B
        save-steps B 1,2
        power-off B
        lose-disk 1,2
        reach 1,2 A
        start 1,2
    """)
    require_stall(runner, "A", "recover --force")


def test_service_restart_beside_all_members_needs_no_store():
    runner, store = start_job()
    store.is_down = True
    runner.run_script("lose-disk A\nstart A\nsave-steps A 0,1,2")
    runner.run_script("kill A,2\nstart A")
    require_stall(runner, "A", "waiting for the store", "recover --force")
    store.is_down = False
    runner.run_script("save-steps A 0,1")


def test_missing_index_is_not_created_again_by_a_recovery():
    runner, store = start_job()
    runner.run_script("power-off A,0,1,2")
    first_id, store.index = store.index.index_id, None
    runner.run_script("start A,0,1,2")
    require_stall(runner, "A", "lacks the index that was the job", "recover --force")
    assert store.index is None
    runner.run_script("force A\nsave-steps A 0,1,2 30")
    assert runner.job.invariants.last_epoch.job.witness == (STORE_URL, store.index.index_id)
    assert store.index.index_id != first_id


def test_stopped_job_removes_its_seal_before_it_continues_from_its_disks():
    runner, store = start_job()
    stop_job(runner)
    assert store.index.is_sealed
    job_id, store.is_down = runner.job.invariants.last_epoch.job.full_id, True
    runner.job.operator.restart_processes([0, 1, 2])
    require_stall(runner, "A", "waiting for the store")
    store.is_down = False
    runner.run_script("save-steps A 0,1,2")
    assert not store.index.is_sealed and runner.job.invariants.last_epoch.job.full_id == job_id


def test_members_that_missed_their_release_make_the_next_service_read_the_seal():
    runner, store = start_job()
    runner.run_script("drop A 0,1,2 Release")
    for group in range(3):
        runner.job.operator.drain_group(group, force=True)
    runner.run_script("wait A upload.is_sealed=True\nlose-disk A\nrelease A")
    store.is_down = True
    runner.run_script("start A")
    require_stall(runner, "A", "the witness may have")


def test_next_holder_uploads_the_stripe_of_one_that_cannot_reach_the_store():
    runner, store = start_job(5, 3)
    store.unreachable_hosts = {"group-1", "group-3"}
    stop_job(runner)
    assert (
        store.index.is_sealed and store.index.uploads[-1].step == runner.job.invariants.saved_step
    )


def test_old_copies_of_all_disks_do_not_replace_uploaded_steps():
    runner, store = start_job(options="upload_interval=1")
    runner.run_script("copy-disk 0\ncopy-disk 1\ncopy-disk 2\nsave-steps A 0,1,2 40\nlose-disk A")
    runner.run_script("restore-disk 0\nrestore-disk 1\nrestore-disk 2\nstart A,0,1,2")
    upload = store.index.uploads[-1]
    require_stall(runner, "A", f"has its step {upload.step}")
    runner.run_script("abandon-history\nforce A\nsave-steps A 0,1,2")
    assert runner.job.invariants.last_epoch.base_commit.value == upload.commit.value


def test_sealed_job_resumes_on_fewer_machines():
    runner, _ = start_job(5, 3)
    stop_job(runner)
    step = runner.job.invariants.saved_step
    runner.run_script("lose-disk A")
    erase_machines(runner, *range(5))
    job = runner.job
    job.settings = dataclasses.replace(job.settings, group_count=3, min_replicas=2)
    job.invariants.permit_forced_recovery()
    job.operator.restart_processes([0, 1, 2])
    runner.run_script(
        "save-steps A 0,1,2 10\nexpect A group_count=3 job_id~-r\nexpect-no-skipped-batch"
    )
    assert job.invariants.last_epoch.base_commit.value.step == step


def test_replaced_originals_do_not_use_the_witness_after_a_proof_without_a_majority():
    runner, store = start_job(5, 5, "has_launchers=true")
    runner.run_script("""
        replace-machine 0
        replace-machine 4
        start 0,4
        wait A epoch>1
        save-steps A 0,1,2,3,4 10
        lose-disk A,1,2,3
        restore-machine 0
        restore-machine 4
        start A,0,1,2,3,4
    """)
    require_stall(runner, "A", "only 2 groups with intact data directories persisted it")
    assert store.witnessed_epoch_count == 0


def test_uploads_continue_after_a_full_disk_that_the_job_does_not_need():
    runner, store = start_job(5, 3, "upload_interval=20 compute_seconds=1.0")
    state = runner.job.services[0].machine.state
    state.checkpoints.record_full_disk(0, step := state.saved_step, state.epoch_number)
    runner.run_script("sleep 15")
    assert store.index.uploads[-1].step > step


@pytest.mark.parametrize("fault", ["outage", "deleted index"])
def test_standbys_do_not_take_over_from_a_service_that_waits_for_the_store(fault):
    runner, store = start_job(options="service_count=3 lists_standbys=true")
    runner.run_script("start B,C\nsleep 3\npower-off A,0,1,2")
    store.is_down, store.index = (True, store.index) if fault == "outage" else (False, None)
    runner.run_script("start A,0,1,2")
    require_stall(runner, "A", "recovering: the witness may have", "recover --force")
    runner.run_script("expect A term=2")
    store.is_down = False
    runner.run_script(f"{'force A' * (fault != 'outage')}\nsave-steps A 0,1,2\nexpect A term=2")


def test_standbys_do_not_repeat_a_takeover_that_the_witness_has_refuted():
    runner, _ = start_job(options="service_count=3 lists_standbys=true has_launchers=true")
    runner.run_script("""
        replace-machine 1
        replace-machine 2
        start 1,2
        wait A epoch>1
        save-steps A 0,1,2
        power-off A,0
        restore-machine 1
        restore-machine 2
        start B,C,1,2
        sleep 30
    """)
    terms = [disks[0].membership.term for disks in runner.job.disks]
    require_stall(runner, "B", "newer than epoch 2")
    assert terms == [disks[0].membership.term for disks in runner.job.disks]


def test_job_that_has_lost_the_race_for_a_new_index_trains_without_it():
    runner = ScenarioRunner(seed=0)
    runner.run_script(f"""
        job group_count=3 min_replicas=2 'checkpoint_url="{STORE_URL}"' compute_seconds=1.0
        hold 0,1,2 A Acknowledge
        start A,0,1,2
        wait A epoch=1
    """)
    store = runner.job.store
    store.index = index = replace(store.index, version=1, job_id="other")
    runner.run_script("""
        release 0,1,2
        save-steps A 0,1,2 10
        expect A 'upload.error~belongs to job other' upload.has_witness=False
        power-off A,0,1,2
        start A,0,1,2
        save-steps A 0,1,2
    """)
    assert store.index == index


def test_sealed_job_resumes_on_a_service_whose_log_precedes_a_growth():
    """The empty groups 3 and 4 are outside the size in both the service's log and its options."""
    runner, _ = start_job()
    job = runner.job
    old_log = job.service_disks[0][:]
    runner.run_script("resize A 5 4\nstart 3,4\nsave-steps A 0,1,2,3,4 10")
    stop_job(runner)
    step = job.invariants.saved_step
    runner.run_script("kill A")
    erase_machines(runner, *range(5))
    job.service_disks[0][:] = old_log
    job.operations.clients.clear()  # The service restarts with its original --groups.
    job.invariants.permit_forced_recovery()
    job.operator.restart_processes(list(range(5)))
    runner.run_script("save-steps A 0,1,2,3,4 10\nexpect A group_count=5")
    assert job.invariants.saved_step > step and "-r" in job.invariants.last_epoch.job.full_id

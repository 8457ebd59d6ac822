"""A job continues only the history that its store and its disks have in common."""

import copy
import dataclasses

import pytest
from msgspec.structs import replace
from scenarios.runner import ScenarioRunner
from scenarios.scripted_job import EMPTY_REPORT, ScriptedJob
from scenarios.test_witness import erase_machines, require_stall, start_job, stop_job

from epochfence.protocol.records import Term
from epochfence.protocol.service_messages import Recover
from epochfence.quorum.effects import IndexResult
from epochfence.quorum.failover.forced_recovery import handle_recover
from epochfence.testing.simulator import simulate_seed
from epochfence.testing.simulator.job import FIRST_STORE_SEED
from epochfence.testing.simulator.store import STORE_URL

NODES = ("A", "0", "1", "2")


def set_options(runner, **options):
    runner.job.settings = dataclasses.replace(runner.job.settings, **options)


def copy_disks(runner):
    runner.run_script("\n".join(f"copy-disk {node}" for node in NODES))


def restore_disks(runner):
    """No leader detects these copies, as after the restore of a volume's snapshot."""
    runner.run_script("restore-disk A")
    for node in NODES[1:]:
        runner._replace_disk(node, copy.deepcopy(runner._backups[node]))


def lose_all_disks(runner):
    runner.run_script("lose-disk A")
    erase_machines(runner, *range(len(runner.job.members)))


def restart_job(runner):
    runner.job.operator.restart_processes(list(range(len(runner.job.members))))


def resume_job(runner, step_count):
    restart_job(runner)
    runner.run_script(f"save-steps A 0,1,2 {step_count}")


def get_head(runner):
    epoch = runner.job.invariants.last_epoch
    return epoch.job.full_id, epoch.base_commit.value.step


def test_empty_disks_resume_a_sealed_upload_only_under_its_run_id():
    runner, store = start_job(options="""'run_id="first"'""")
    stop_job(runner)
    lose_all_disks(runner)
    index = store.index
    set_options(runner, run_id="second", allow_upload_rollback=True)
    restart_job(runner)
    require_stall(runner, "A", "pass --run-id=first", "its own --checkpoint-url")
    assert store.index == index
    runner.run_script("kill A")
    set_options(runner, run_id="first")
    runner.job.invariants.permit_forced_recovery()
    resume_job(runner, 2)
    assert get_head(runner)[1] == index.uploads[-1].step


def test_no_force_is_accepted_while_a_sealed_store_is_unreachable():
    runner, store = start_job()
    stop_job(runner)
    runner.run_script("kill A")
    store.is_down = True
    restart_job(runner)
    require_stall(runner, "A", "another --checkpoint-url, or none")
    result = handle_recover(runner.job.services[0].machine.state, Recover(force=True))
    assert not result.is_successful and "may be sealed" in result.text
    set_options(runner, checkpoint_url="none")
    runner.run_script("kill A\nstart A\nsleep 5\nforce A\nsave-steps A 0,1,2")


def test_disks_that_are_one_step_old_do_not_repeat_the_sealed_step():
    runner, store = start_job(options="final_step=20")
    runner.run_script("wait A upload.is_sealed=True\nsleep 5")
    copy_disks(runner)
    runner.job.final_step = 21
    restart_job(runner)
    runner.run_script("wait A upload.step=21 upload.is_sealed=True\nsleep 5")
    restore_disks(runner)
    runner.job.final_step = 100
    runner.job.invariants.permit_forced_recovery()
    sealed = store.index.uploads[-1]
    resume_job(runner, 2)
    assert runner.job.invariants.last_epoch.base_commit.value == sealed.commit.value


def test_old_disks_learn_the_step_of_a_finished_job_that_resumes_from_its_upload():
    runner, _ = start_job(options="final_step=20")
    runner.run_script("wait A upload.is_sealed=True\nsleep 5")
    copy_disks(runner)
    runner.job.final_step = 30
    restart_job(runner)
    runner.run_script("wait A upload.step=30 upload.is_sealed=True\nsleep 5")
    restore_disks(runner)
    for members in runner.job.members:
        members[0].has_exited_cleanly = False
    runner.run_script("start A,0,1,2\nsleep 10")
    records = [disks[0].progress for disks in runner.job.disks]
    assert {(each.commit.value.step, each.released_step) for each in records} == {(20, 30)}


def restore_backup_from_before_the_store(**options):
    runner = ScenarioRunner(seed=0)
    runner.run_script("job group_count=3 min_replicas=2\nstart A,0,1,2\nsave-steps A 0,1,2 5")
    stop_job(runner)
    copy_disks(runner)
    runner.run_script("kill A")
    set_options(runner, checkpoint_url=STORE_URL, **options)
    resume_job(runner, 40)
    stop_job(runner)
    restore_disks(runner)
    runner.job.store.is_down = True
    restart_job(runner)
    return runner, runner.job.store


def test_backup_without_a_witness_waits_for_the_store_of_the_options():
    runner, store = restore_backup_from_before_the_store()
    require_stall(runner, "A", "the store may have later steps than the disks")
    step, store.is_down = store.index.uploads[-1].step, False
    runner.job.invariants.permit_forced_recovery()
    runner.run_script("save-steps A 0,1,2")
    assert get_head(runner)[1] == step


@pytest.mark.parametrize("step_count", [5, 80])
def test_job_without_a_witness_stalls_once_it_finds_the_upload_of_another_history(step_count):
    runner, store = restore_backup_from_before_the_store(no_witness=True)
    uploads = store.index.uploads
    runner.run_script(f"abandon-history\nsave-steps A 0,1,2 {step_count}")
    store.is_down = False
    runner.run_script("sleep 10")
    require_stall(runner, "A", "two histories conflict", "another --checkpoint-url")
    assert store.index.uploads == uploads


@pytest.mark.parametrize("has_resumed", [False, True])
def test_force_with_another_url_continues_a_backup(has_resumed):
    runner, _ = start_job()
    stop_job(runner)
    copy_disks(runner)
    backup_step = runner.job.invariants.saved_step
    resume_job(runner, 10)
    stop_job(runner)
    if has_resumed:
        lose_all_disks(runner)
        runner.job.invariants.permit_forced_recovery()
        resume_job(runner, 10)
        stop_job(runner)
    generation = runner.job.invariants.last_epoch.job.generation
    restore_disks(runner)
    set_options(runner, checkpoint_url="none")
    restart_job(runner)
    require_stall(runner, "A", "previous store", "continues from the disks")
    runner.run_script("abandon-history\nforce A\nwait A counters.commits>0")
    epoch = runner.job.invariants.last_epoch
    assert (epoch.base_commit.value.step, epoch.job.generation) == (backup_step, generation + 1)


def test_force_continues_from_the_upload_if_a_surviving_disk_cannot_rebuild_its_step():
    runner, store = start_job(6, 4, "retained_checkpoints=0")
    runner.run_script("save-steps A 0,1,2,3,4,5 20\nlose-disk A,1,2,3,4,5\npower-off 0")
    upload = store.index.uploads[-1]
    runner.run_script("""
        start A,0,1,2,3,4,5
        sleep 5
        force A
        wait A stall_kind=missing_data 'stall_reason~continues from the upload'
    """)
    state = runner.job.services[0].machine.state
    assert f"continues from step {upload.step} in" in handle_recover(state, Recover()).risk
    runner.run_script("force A\nsave-steps A 0,1,2,3,4,5 5\nexpect-no-skipped-batch")
    assert runner.job.invariants.last_epoch.job.fork.step == upload.step


class StoredJob(ScriptedJob):
    """Its store answers each request in the next tick."""

    index = None

    def run_tick(self):
        if request := self._machine.state.store.view.request:
            self.index = request.index or self.index
            self._machine.handle_index_result(IndexResult(request, self.index), self.now)
        super().run_tick()


@pytest.mark.parametrize("stored_group", [None, 2])
def test_upload_rollback_waits_for_directories_on_other_machines(stored_group):
    job = StoredJob(3, 2, checkpoint_url=STORE_URL, allow_upload_rollback=True)
    job.index = replace(start_job()[1].index, term=Term())
    for group in range(3):
        job.connect_group(group, replace(EMPTY_REPORT, stored_group=stored_group))
    job.run_for(5)
    is_waiting = "a machine stores a directory" in (job.get_status().stall_reason or "")
    assert is_waiting == (job.commit is None) == (stored_group is not None)


@pytest.mark.parametrize("seed_offset", [124, 133], ids=["one old copy", "offer of the upload"])
def test_simulated_operator_forces_only_what_the_rules_require(seed_offset):
    assert not simulate_seed(FIRST_STORE_SEED + seed_offset).failure

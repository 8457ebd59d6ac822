"""Known issues of recoveries, with and without a store."""

from itertools import groupby

import pytest
from jobs.known_issues import check_promise, parametrize_trigger
from msgspec.structs import replace
from scenarios.runner import ScenarioRunner
from scenarios.scripted_job import COMMIT, EMPTY_REPORT, ScriptedJob, create_epoch, create_report
from scenarios.test_growth_declaration import request_growth
from scenarios.test_known_omissions import get_status, start_scenario
from scenarios.test_store_identity import (
    restore_backup_from_before_the_store,
    resume_job,
)
from scenarios.test_witness import erase_machines, start_job, stop_job

from epochfence.protocol.rank_messages import Compute
from epochfence.protocol.records import EpochRecord
from epochfence.protocol.service_messages import Position, Resize
from epochfence.rank.effects import SaveState
from epochfence.testing.simulator.data_model import Disk
from epochfence.testing.simulator.member import MemberProcess


def permit_next_run(runner):
    """Let `start` restart the stopped groups, and let the job resume from its upload."""
    runner.job.invariants.permit_forced_recovery()
    for (member,) in runner.job.members:
        member.has_exited_cleanly = False


@parametrize_trigger("option", 7, 3, "the service cannot check --service-command-updated")
def test_grown_job_does_not_restart_as_a_new_one(option):
    """The job grows to 7 groups. The service and groups 0 to 2 then return with empty disks."""
    assert request_growth(3, Resize(7, 4, is_service_command_updated=True)).get_status().operation
    job = ScriptedJob(option, 2)
    for group in range(3):
        job.positions[group] = Position(0, ("initial",), True)
        job.connect_group(group, EMPTY_REPORT)
    job.run_for(60)
    check_promise(not job.get_records(EpochRecord), job.get_records(EpochRecord))


@parametrize_trigger("no_witness", False, True, "the recovery waits only 10 s for the store")
def test_undetected_copies_save_no_step_while_the_store_is_unreachable(no_witness):
    runner, _ = restore_backup_from_before_the_store(no_witness=no_witness)
    job_id = runner.job.invariants.last_epoch.job.full_id
    runner.run_script("abandon-history\nsleep 45")
    status = get_status(runner)
    check_promise(not status.counters["commits"] or status.job_id != job_id, status.saved_step)


@pytest.mark.parametrize("restarts_service", [True, False])
def test_stopped_job_waits_for_a_late_group_and_keeps_its_id(restarts_service):
    runner, _ = start_job(options="compute_seconds=1")
    runner.run_script("sleep 35")
    stop_job(runner)
    job_id = runner.job.invariants.last_epoch.job.full_id
    permit_next_run(runner)
    runner.run_script("kill A\nstart A" * restarts_service)
    runner.run_script("start 0,1\nsleep 5\nstart 2\nsave-steps A 0,1,2")
    check_promise(get_status(runner).job_id == job_id, get_status(runner).job_id)


@pytest.mark.parametrize("restarts_service", [True, False])
def test_resume_on_empty_disks_lists_no_lost_checkpoint(restarts_service):
    options = "checkpoint_interval=4 retained_checkpoints=16 retention_interval=1"
    runner, _ = start_job(options=options)
    runner.run_script("save-steps A 0,1,2 30")
    stop_job(runner)
    sealed_step = runner.job.invariants.saved_step
    assert any(each.step < sealed_step for each in get_status(runner).retained_checkpoints)
    erase_machines(runner, 0, 1, 2)
    runner.run_script("kill A" * restarts_service)
    runner.job.invariants.permit_forced_recovery()
    resume_job(runner, 2)
    lost = [each for each in get_status(runner).retained_checkpoints if each.step < sealed_step]
    check_promise(not lost, lost)


@pytest.mark.parametrize("keeps_disk", [False, True])
@pytest.mark.parametrize("restarts_service", [True, False])
def test_service_resumes_the_upload_of_another_deployment(restarts_service, keeps_disk):
    runner, store = start_job(options="""retained_uploads=1 'run_id="run"'""")
    stop_job(runner)
    old_disk = runner.job.disks[2][0].copy_disk()
    erase_machines(runner, 0, 1, 2)
    permit_next_run(runner)
    runner.run_script("""
        block A B
        block B A
        reach 0,1,2 B
        start B,0,1,2
        save-steps B 0,1,2 10
    """)
    stop_job(runner)
    sealed_step = store.index.uploads[-1].step
    erase_machines(runner, 0, 1, 2)
    if keeps_disk:
        runner.job.replace_disk(2, 0, old_disk)
    permit_next_run(runner)
    runner.run_script("kill B\n" + "kill A\nstart A" * restarts_service)
    runner.run_script("reach 0,1,2 A\nstart 0,1,2\nsleep 60")
    status = get_status(runner)
    check_promise(status.saved_step > sealed_step, status.stall_reason)


@parametrize_trigger("stops_service", True, False, "no standby replaces a service that answers")
def test_standby_that_reaches_the_store_takes_over(stops_service):
    runner, store = start_job(options="service_count=3 lists_standbys=true")
    runner.run_script("start B,C\nsleep 3\npower-off A,0,1,2")
    store.unreachable_hosts.add("service-0")
    runner.run_script("start A,0,1,2\nsleep 10\nexpect A 'stall_reason~for the store'")
    saved_step = runner.job.invariants.saved_step
    runner.run_script("kill A\n" * stops_service + "sleep 60")
    check_promise(runner.job.invariants.saved_step > saved_step + 2)


@pytest.mark.parametrize("is_old_copy", [False, True])
def test_job_resumes_beside_two_damaged_rank_disks(is_old_copy):
    runner = ScenarioRunner(seed=0)
    runner.run_script("""
        job group_count=5 min_replicas=3 group_size=2 has_large_updates=1
        start A,0,1,2,3,4
        save-steps A 0,1,2,3,4 3
    """)
    disks = [runner.job.disks[g][1].copy_disk() if is_old_copy else Disk() for g in (0, 1)]
    runner.run_script("""
        save-steps A 0,1,2,3,4 3
        hold 4 4 Apply
        wait-held 4
        sleep 0.2
        power-off A,0,1,2,3,4
        release 4
    """)
    for group, disk in enumerate(disks):
        runner.job.replace_disk(group, 1, disk)
    runner.run_script("start A,0,1,2,3,4\nsleep 20")
    status = get_status(runner)
    assert status.counters["commits"] or "lack parts of its update" in status.stall_reason
    check_promise(status.counters["commits"], status.stall_reason)


@parametrize_trigger("was_stopped", False, True, "a stop resets the first computation's timeout")
def test_hang_in_the_first_computation_of_a_resume_is_detected(was_stopped):
    epoch = create_epoch(1, 1)
    commit = replace(COMMIT, checkpoint=COMMIT.value.snapshot) if was_stopped else COMMIT
    job, report = ScriptedJob(1, 1, [epoch, commit]), create_report(epoch, commit)
    progress = replace(report.progress, first_compute_seconds=1.0)
    job.connect_group(0, replace(report, progress=progress))
    job.wait_for_epoch()
    job.heartbeat_fields[0] = {"waiting_step": None, "busy_seconds": 600}
    job.run_for(3)
    check_promise(job.get_status().counters["removals"])


@pytest.mark.parametrize("fault", ["kill", "lose-disk"])
def test_step_that_is_saved_again_directly_follows_its_equal_first_save(monkeypatch, fault):
    """With "lose-disk", no commit survives. The Replica omits `on_saved` for such a repetition."""
    effects, execute_effect = [], MemberProcess._execute_effect

    def record_effect(member, effect):
        if isinstance(effect, Compute | SaveState) and (member.group, member.rank) == (0, 1):
            effects.append(effect)
        execute_effect(member, effect)

    monkeypatch.setattr(MemberProcess, "_execute_effect", record_effect)
    runner = start_scenario("group_size=2")
    runner.run_script("hold A 0,1,2 Directive\nwait-held A\nrelease A\nsleep 0.01")
    for leader, _ in runner.job.members:
        leader.is_machine_off = True
        leader.kill(is_silent=True)
    runner.run_script(f"{fault} A\nstart A,0,1,2\nsave-steps A 0,1,2")
    saves = [(each.step, each.checksum) for each in effects if isinstance(each, SaveState)]
    steps = [step for (step, _), _ in groupby(saves)]
    assert len(set(steps)) == len(steps) == len(saves) - (fault == "lose-disk")
    saved_step = 0
    for effect in effects:
        if isinstance(effect, SaveState):
            saved_step = effect.step
        else:
            assert effect.step > saved_step

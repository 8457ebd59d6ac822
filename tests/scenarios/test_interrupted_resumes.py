"""A stop or a power loss during the index write that begins a resume."""

from functools import partial

import pytest
from scenarios.test_last_upload import GROUPS, assert_last_step_is_sealed, drain_groups
from scenarios.test_witness import erase_machines, start_job, stop_job

from epochfence.quorum.effects import IndexResult


def restart_job(runner, *, has_disks):
    runner.run_script("kill A" if has_disks else "lose-disk A")
    if not has_disks:
        erase_machines(runner, *GROUPS)
        runner.job.invariants.permit_forced_recovery()
    runner.job.operator.restart_processes(GROUPS)


def resume_until_unsealing(monkeypatch, *, has_disks):
    """Return the runner, and a function that performs the write which removes the seal."""
    runner, store = start_job()
    stop_job(runner)
    access_index, held_writes = store.access_index, []

    def hold_first_unsealing(service, request, on_result):
        if request.index and not (request.index.is_sealed or held_writes):
            held_writes.append(partial(access_index, service, request, on_result))
        else:
            access_index(service, request, on_result)

    monkeypatch.setattr(store, "access_index", hold_first_unsealing)
    restart_job(runner, has_disks=has_disks)
    runner.run_script("sleep 5")
    (perform_write,) = held_writes
    return runner, perform_write


@pytest.mark.parametrize("has_disks", [True, False])
def test_stop_during_the_unsealing_write_seals_again(monkeypatch, has_disks):
    runner, perform_write = resume_until_unsealing(monkeypatch, has_disks=has_disks)
    drain_groups(runner)
    runner.run_script("sleep 1")
    perform_write()
    runner.run_script("sleep 20")
    assert not any(runner.job.iter_members())
    assert_last_step_is_sealed(runner)
    restart_job(runner, has_disks=False)
    runner.run_script("save-steps A 0,1,2 10")


@pytest.mark.parametrize("fault", ["power-off A,0,1,2", "kill A", "lose-disk A"])
def test_resume_continues_on_disks_that_have_only_its_proposal(monkeypatch, fault):
    runner, perform_write = resume_until_unsealing(monkeypatch, has_disks=False)
    perform_write()
    runner.run_script(fault)
    runner.job.operator.restart_processes(GROUPS)
    runner.run_script("save-steps A 0,1,2 10")


def test_seal_defeats_an_unsealing_write_that_has_timed_out(monkeypatch):
    runner, perform_write = resume_until_unsealing(monkeypatch, has_disks=True)
    drain_groups(runner)
    runner.run_script("sleep 1")
    _, request, on_result = perform_write.args
    on_result(IndexResult(request, None, "timeout"))
    runner.run_script("sleep 20")
    runner.job.store._write_index(request)
    assert not any(runner.job.iter_members())
    assert_last_step_is_sealed(runner)


@pytest.mark.parametrize("is_service_kept", [False, True])
def test_resumes_from_uploads_retain_no_checkpoint_of_lost_disks(is_service_kept):
    runner, _ = start_job(options="retention_interval=0.1 checkpoint_interval=4")
    job = runner.job
    for _ in range(2):
        stop_job(runner)
        resumed_step = job.invariants.saved_step
        runner.run_script("sleep 0" if is_service_kept else "lose-disk A")
        erase_machines(runner, *GROUPS)
        job.invariants.permit_forced_recovery()
        job.operator.restart_processes(GROUPS)
        runner.run_script("save-steps A 0,1,2 2")
        assert all(p.step >= resumed_step for p in job.invariants.last_epoch.restore_points)

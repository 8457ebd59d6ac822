"""A batch that fails on several groups is quarantined. A bad group costs no batch."""

import json
import subprocess
import sys
from contextlib import ExitStack

import numpy as np
import pytest
from jobs.trainer import Trainer

from epochfence.checkpoint.stopped_job import open_stopped_job
from epochfence.protocol.records import Schedule
from epochfence.quorum.machine import QuorumMachine
from epochfence.quorum.settings import QuorumSettings
from epochfence.quorum.steps.quarantine import apply_faults


class BadBatchTrainer(Trainer):
    period = 1 << 30

    def compute_gradients(self, step):
        gradients = super().compute_gradients(step)
        if step.batch_index % self.period == 7 % self.period and not self.has_flag("fixed"):
            gradients["gradient"][0] = np.nan
        if self.consume_flag("outlier"):
            gradients["gradient"][0] = 2.0**64
            self.record_event("outlier", index=step.index, batch_index=step.batch_index)
        return gradients


def run_batches(job, *arguments):
    command = [sys.executable, "-m", "epochfence", "batches", *arguments]
    environment = job._environment | {"EPOCHFENCE_QUORUM": str(job.addresses[0])}
    return subprocess.run(command, env=environment, capture_output=True, text=True)


@pytest.mark.parametrize(("group_count", "contributors"), [(1, None), (3, None), (3, 1)])
def test_job_goes_on_without_batches_that_are_never_finite(start_job, group_count, contributors):
    options = {"contributors": contributors}
    job = start_job(BadBatchTrainer, period=50, group_count=group_count, service_options=options)
    status = job.wait_until(lambda status: len(status.quarantined_batches) >= 3)
    assert {batch.batch_index % 50 for batch in status.quarantined_batches} == {7}
    assert status.counters["removals"] == 0
    assert not any("gradient" in epoch.cause for epoch in status.recent_epochs)
    assert "batch 7 failed 3 times" in job.services[0].read_log()


class CrashingTrainer(Trainer):
    def compute_gradients(self, step):
        assert step.batch_index != 0
        return super().compute_gradients(step)


@pytest.mark.parametrize("batches_per_step", [None, 4])
def test_crash_on_the_first_batch_quarantines_only_that_batch(create_job, batches_per_step):
    """The warm-ups that check a new job have no batch of which the job knows that it works."""

    def restart_until_training(status):
        for member in (member for member in job.get_all_members() if not member.is_running):
            job.start(member)
            member.is_exit_expected = True
        return status.quarantined_batches and (status.saved_step or 0) > 3

    options = {"batches_per_step": batches_per_step, "heartbeat_timeout": 30}
    job = create_job(CrashingTrainer, group_count=2, min_replicas=2, service_options=options)
    job.start(*job.services)
    status = job.wait_until(restart_until_training, timeout=120)
    assert [batch.batch_index for batch in status.quarantined_batches] == [0]


def test_quarantine_survives_the_loss_of_the_service_disk_until_it_is_requeued(start_job):
    job = start_job(BadBatchTrainer)
    job.wait_until(lambda status: status.quarantined_batches)
    job.wait_for_more_steps()
    job.restart(job.services[0], wipe=True)
    job.wait_for_groups(job.all_groups)
    (batch,) = json.loads(run_batches(job, "--json").stdout)
    assert (batch["batch_index"], sorted(batch["groups"])) == (7, [0, 1, 2])
    assert "its gradient was not finite" in run_batches(job).stdout
    assert "batch 8 is not quarantined" in run_batches(job, "--requeue=8").stderr
    assert 7 not in job.get_saved_batches()
    job.set_flag("fixed", *job.get_all_members())
    assert run_batches(job, "--requeue=7").returncode == 0
    assert job.wait_for_more_steps(10).quarantined_batches == ()
    assert 7 in job.get_saved_batches()


def test_rejections_of_one_epoch_survive_the_loss_of_all_processes(start_job):
    job = start_job(BadBatchTrainer, period=20)
    before = job.require_status()
    batch_count = len(before.quarantined_batches) + 2
    status = job.wait_until(lambda status: len(status.quarantined_batches) >= batch_count)
    expected = {batch.batch_index for batch in status.quarantined_batches}
    assert job.wait_for_more_steps().epoch == before.epoch
    job.kill(*job.nodes)
    with ExitStack() as stack:
        stopped = open_stopped_job([job.directory / "data"], stack)
        info = stopped.create_export_info(stopped.value.snapshot)
    assert expected <= set(info.quarantined_batch_indexes)
    job.restart(job.services[0], wipe=True)
    job.restart(*job.get_all_members())
    job.wait_for_groups(job.all_groups)
    status = job.wait_for_more_steps(10)
    assert expected <= {batch.batch_index for batch in status.quarantined_batches}


def test_bad_group_costs_no_batch(start_job):
    job = start_job()
    job.set_flag("non_finite", *job.get_members(1))
    job.wait_until(lambda status: status.counters["rejected_gradients"] >= 6)
    assert job.wait_for_more_steps(10).quarantined_batches == ()


def test_job_stalls_if_a_large_share_of_batches_fails(create_job):
    job = create_job(BadBatchTrainer, period=2, compute_seconds=0)
    job.start_all()
    assert "batches are quarantined" in job.wait_for_stall("bad_batches").stall_reason
    job.set_flag("fixed", *job.get_all_members())
    job.wait_for_more_steps()


@pytest.mark.parametrize("group_size", [1, 2])
def test_outlying_gradient_is_left_out(start_job, group_size):
    job = start_job(BadBatchTrainer, group_size=group_size)
    epoch = job.wait_until(lambda status: status.quarantined_batches).epoch
    job.set_flag("outlier", job.get_members(1)[-1])
    event = job.wait_for_event("outlier")
    assert "1" not in job.wait_for_event("saved", index=event.index).batch_indexes
    assert job.wait_for_more_steps(10).epoch == epoch
    assert event.batch_index in job.get_saved_batches()


@pytest.mark.parametrize(("exit_count", "expected_count"), [(8, 8), (9, 0)])
def test_many_concurrent_exits_blame_no_batch(exit_count, expected_count):
    state = QuorumMachine(QuorumSettings(20, 11), [], 1, 0.0).state
    for group in range(exit_count):
        state.change.record_batch_fault(group, "exited")
    schedule = apply_faults(state, Schedule(contributors=tuple(range(20))), 1, 20 - exit_count)
    assert len(schedule.suspects) == expected_count

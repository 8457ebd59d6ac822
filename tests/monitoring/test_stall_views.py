"""A real job in each stall, in Chromium and in `status`. Following the advice must end the stall.

Each generator yields the stalled job, and then acts as the operator.
"""

import errno
import os
from contextlib import closing

import numpy as np
import pytest
from jobs.job import Job
from jobs.support import iter_free_ports
from jobs.trainer import Trainer
from monitoring.monitored_job import run_command

from epochfence.collective.collective import Collective
from epochfence.monitoring.advice import STALL_TITLES
from epochfence.monitoring.summary import STALL_KINDS
from epochfence.protocol.service_messages import RollBackJob
from epochfence.transport.client import connect_service


class FaultyTrainer(Trainer):
    def create_replica(self):
        write_vectors, accept_connection = os.pwritev, Collective.accept

        def write_unless_full(*arguments):
            if self.has_flag("full_disk"):
                raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
            return write_vectors(*arguments)

        def accept_unless_isolated(collective, connection):
            if self.has_flag("isolated"):
                connection.close()
            else:
                accept_connection(collective, connection)

        os.pwritev, Collective.accept = write_unless_full, accept_unless_isolated
        return super().create_replica()

    def compute_gradients(self, step):
        gradients = super().compute_gradients(step)
        if self.has_flag("bad_batches") and step.batch_index % 2:
            gradients["gradient"][0] = np.nan
        if self.has_flag("noise"):
            gradients["gradient"][0] += self.group
        return gradients

    def apply_update(self, state, gradients, step_index):
        super().apply_update(state, gradients, step_index)
        if self.has_flag("overflow") and step_index == 20:
            state["weights"][1] = np.nan


def start_training(job, flag=None):
    if flag:
        job.set_flag(flag, *job.get_all_members())
    job.start_all()
    job.wait_for_step(3)
    return job


def stall_recovery(create_job):
    job = start_training(create_job())
    job.kill(*job.services, *job.get_members(1, 2))
    job.start(*job.services)
    job.wait_until(lambda status: "may exist" in status.stall_reason)
    yield job
    job.start(*job.get_members(1, 2))


def freeze_learner(create_job):
    job = start_training(create_job(group_count=2, padding_bytes=4 << 20))
    job.start_slow_heal(1, copy_seconds=4)
    assert "below min_replicas" not in job.wait_until(lambda status: status.transfers).stall_reason
    job.pause(*job.get_members(1))
    status = job.wait_until(lambda status: status.group_details[1].state == "silent")
    assert status.stall_reason.endswith("waiting for group 1")
    yield job
    job.resume(*job.get_members(1))


def remove_stripes(create_job):
    job = start_training(create_job(group_count=4, min_replicas=1, padding_bytes=16 << 20))
    job.wait_for_groups(job.all_groups)
    job.kill(*job.get_all_members())
    # With the job's initial state, it could replay a short job without the checkpoint.
    job.get_members(0)[0].environment["TRAINER_SEED"] = "1"
    job.start(*job.get_members(0))
    yield job
    job.start(*job.get_members(1, 2, 3))


def wipe_voter(create_job):
    job = start_training(create_job(service_count=2))
    job.kill(*job.get_members(1, 2))
    job.restart(*job.get_members(1), wipe=True)
    yield job
    job.start(*job.get_members(2))


def diverge_group(create_job):
    job = start_training(create_job(group_count=2))
    job.set_flag("flip_bit", *job.get_members(1))
    yield job
    job.clear_flag("flip_bit", *job.get_members(1))
    job.restart(*job.get_all_members())


def save_non_finite_state(create_job):
    job = start_training(create_job(), "overflow")
    yield job
    job.clear_flag("overflow", *job.get_all_members())
    step = job.require_status().retained_checkpoints[0].step
    assert run_command(job, "rollback", f"--to-step={step}", "--yes").returncode == 0
    job.wait_for_step(25)
    assert job.require_status().incidents.totals["rollback"].count == 1


def fail_audit(create_job):
    options = {"batches_per_step": 2, "audit_interval": 5}
    job = start_training(create_job(group_count=2, service_options=options))
    job.set_flag("noise", *job.get_all_members())
    yield job
    job.clear_flag("noise", *job.get_all_members())


def fail_batches(create_job):
    job = start_training(create_job(compute_seconds=0), "bad_batches")
    yield job
    job.clear_flag("bad_batches", *job.get_all_members())
    assert run_command(job, "batches", "--requeue-all").returncode == 0
    assert job.require_status().incidents.totals["quarantine"].count >= 8


def leave_only_standby(create_job):
    job = create_job(standby_count=1)
    job.services[0].command = [a for a in job.services[0].command if not a.startswith("--http")]
    start_training(job).kill(*job.get_all_members())  # One that outlived the service would vote.
    job.kill(job.services[0])
    # Groups that started before the service have voted, and a vote lasts 2 s.
    job.wait_until(lambda status: "no group asks" in (status.stall_reason or ""))
    yield job
    job.start(job.services[0], *job.get_all_members())


def fill_disk(create_job):
    job = start_training(create_job(group_count=2, group_size=2))
    job.set_flag("full_disk", job.get_members(1)[1])
    yield job
    job.clear_flag("full_disk", job.get_members(1)[1])


def hang_group(create_job):
    job = start_training(create_job(group_count=2))
    job.block_trainer("compute", *job.get_members(1))
    yield job
    job.kill(*job.get_members(1))
    job.clear_flag("compute", *job.get_members(1))
    job.start(*job.get_members(1))


def delay_rollback(create_job):
    job = start_training(create_job(min_replicas=3))
    status = job.wait_until(lambda status: status.retained_checkpoints)
    job.block_trainer("compute", *job.get_members(1))
    with closing(connect_service(job.addresses, job.token)) as client:
        client.send_message(RollBackJob(status.job_id, status.retained_checkpoints[0].step))
        yield job
        job.clear_flag("compute", *job.get_members(1))
        assert client.receive_message(60).is_successful


def isolate_groups(create_job):
    job = start_training(create_job(group_count=2))
    job.set_flag("isolated", *job.get_all_members())
    job.record_fault("fault", "partition", *job.get_all_members())
    job.restart(*job.get_members(1))
    # One failure is no loop, so the epoch after it starts without a stall.
    job.wait_until(lambda status: sum("all-reduce" in e.cause for e in status.recent_epochs) > 1)
    yield job
    job.clear_flag("isolated", *job.get_all_members())


def crash_repeatedly(create_job):
    job = start_training(create_job(group_count=2))
    (member,) = job.get_members(1)
    # The blocked computation is speculative, and a commit of the step before it resets the count.
    job.wait_for_step(job.block_trainer("contribution", member) - 1)
    for _ in range(3):
        epoch = job.require_status().epoch
        job.restart(member)
        job.wait_until(lambda status, epoch=epoch: status.epoch > epoch)
    yield job
    job.clear_flag("contribution", member)


SCENARIOS = {
    "recovering": (stall_recovery, "Forcing can discard saved steps"),
    "below_minimum": (freeze_learner, "Restart, resume or reconnect"),
    "missing_data": (remove_stripes, "Start the absent groups"),
    "unconfirmed_epoch": (wipe_voter, "Forcing can discard saved steps"),
    "checksum_mismatch": (diverge_group, "deterministic"),
    "non_finite_gradients": (save_non_finite_state, "epochfence rollback --list"),
    "audit_mismatch": (fail_audit, "--audit-interval 0"),
    "bad_batches": (fail_batches, "--requeue-all"),
    "standby": (leave_only_standby, "they are down"),
    "no_storage": (fill_disk, "Free space"),
    "blocked": (hang_group, "restart their processes"),
    "rolling_back": (delay_rollback, "Nothing."),
    "failed_links": (isolate_groups, "Check the firewalls"),
    "repeated_failures": (crash_repeatedly, "Read the tracebacks"),
}


@pytest.mark.parametrize("kind", STALL_KINDS)
def test_stall_is_explained_and_its_advice_ends_it(page, tmp_path, request, kind):
    from playwright.sync_api import expect  # The members import this module too.

    address = f"127.0.0.1:{next(iter_free_ports())}"

    def create_monitored_job(**keywords) -> Job:
        options = {"http": address, **keywords.pop("service_options", {})}
        job = Job(tmp_path, FaultyTrainer, service_options=options, **keywords)
        request.addfinalizer(job.close)
        return job

    run_scenario, expected_advice = SCENARIOS[kind]
    for job in run_scenario(create_monitored_job):
        job.wait_for_stall(kind)
        page.goto(f"http://{address}")
        expect(page.locator("#headline")).to_have_text(STALL_TITLES[kind])
        expect(page.locator("#alert-advice")).to_contain_text(expected_advice)
        output = run_command(job, "status").stdout
        assert STALL_TITLES[kind] in output and expected_advice in output
        (tmp_path / f"{kind}.txt").write_text(output)
        page.screenshot(path=tmp_path / f"{kind}.png", full_page=True)
        page.set_viewport_size({"width": 360, "height": 800})
        assert page.evaluate("document.documentElement.scrollWidth") <= 360
    job.wait_until(lambda status: status.stall_kind is None and status.saved_step is not None)
    assert job.wait_for_more_steps().stall_kind is None
    assert job.unexpected_exits == []

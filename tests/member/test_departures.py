"""Planned leaves, and the difference between busy, slow, hung and dead members."""

import ctypes
import multiprocessing
import signal
import time

import pytest
from jobs.trainer import Trainer

from epochfence.protocol.service_messages import Drain
from epochfence.transport.client import send_command


class MisbehavingTrainer(Trainer):
    def compute_gradients(self, step):
        if self.consume_flag("hold_gil"):
            ctypes.PyDLL(None).sleep(5)  # PyDLL keeps the GIL during a call.
            self.record_event("released_gil")
        if self.consume_flag("fork"):
            multiprocessing.get_context("fork").Process(target=self.run_child, daemon=True).start()
        if self.consume_flag("terminate_child"):
            (child,) = multiprocessing.active_children()
            child.terminate()
            child.join(30)
            self.record_event("child_ended", exit_code=child.exitcode)
        if self.consume_flag("request_drain"):
            self.replica.request_drain()
        return super().compute_gradients(step)

    def run_child(self):
        self.record_event("forked")
        time.sleep(300)


@pytest.mark.parametrize(
    ("method", "rank"), [("command", 0), ("sigterm", 0), ("sigterm", 1), ("request_drain", 1)]
)
def test_drain_aborts_no_step_and_every_rank_exits_with_zero(start_job, method, rank):
    job = start_job(MisbehavingTrainer, group_size=2)
    before, start_time, nodes = job.require_status(), time.time(), job.get_members(2)
    if method == "command":
        assert send_command(
            job.addresses, job.token, Drain(2, force=True), timeout=60
        ).is_successful
    elif method == "sigterm":
        job.terminate(nodes[rank])
    else:
        job.set_flag("request_drain", nodes[rank])
    job.wait_for_success(nodes)
    after = job.wait_for_groups([0, 1])
    assert after.epoch == before.epoch + 1
    for counter in ("aborted_attempts", "removals"):
        assert after.counters.get(counter, 0) == before.counters.get(counter, 0)
    indexes = [event.index for event in job.get_events("compute", start_time, group=0, rank=0)]
    assert len(set(indexes)) == len(indexes)


def test_sigterm_to_all_members_ends_them_on_a_saved_step_from_which_they_resume(start_job):
    job = start_job(group_size=2)
    job.terminate(*job.get_all_members())
    job.wait_for_success()
    saved_step = job.require_status().saved_step
    assert max(event.index for event in job.get_events("saved")) == saved_step
    job.start_all()
    job.wait_for_step(saved_step + 3)


@pytest.mark.parametrize("absent", ["service", "groups", "paused groups"])
def test_sigterm_ends_a_stalled_member(start_job, absent):
    job = start_job(group_count=2, group_size=2)
    stop_nodes = job.pause if absent == "paused groups" else job.kill
    stop_nodes(*(job.services if absent == "service" else job.get_members(1)))
    job.terminate(job.get_members(0)[1])
    job.wait_for_success(job.get_members(0))


def test_second_sigterm_ends_a_member_that_cannot_reach_a_boundary(start_job):
    job = start_job()
    (node,) = job.get_members(2)
    job.block_trainer("compute", node)
    job.terminate(node)
    job.wait_until(lambda status: status.group_details[2].state == "draining")
    job.terminate(node)
    assert job.wait_for_exit(node) == [-signal.SIGTERM]


@pytest.mark.parametrize("rank", [0, 1])
def test_holding_the_gil_for_five_seconds_loses_nobody(start_job, rank):
    job = start_job(MisbehavingTrainer, group_size=2)
    epoch = job.wait_for_more_steps(100).epoch  # The service's initial grace period has ended.
    job.set_flag("hold_gil", job.get_members(2)[rank])
    job.wait_for_event("released_gil")
    assert job.wait_for_more_steps().epoch == epoch


def test_job_that_is_slow_everywhere_loses_nobody(start_job):
    job = start_job(compute_seconds=2.5, min_replicas=2, service_options={"progress_timeout": 1})
    assert not job.wait_for_more_steps(2).counters.get("removals")


@pytest.mark.parametrize(
    ("location", "function_name", "rank"),
    [("compute", "compute_gradients", 1), ("apply", "apply_update", 0)],
)
def test_hung_trainer_is_removed_logs_its_stack_and_rejoins(
    start_job, location, function_name, rank
):
    job = start_job(group_size=2, service_options={"progress_timeout": 1})
    node = job.get_members(2)[rank]
    job.block_trainer(location, node)
    detail = job.wait_for_groups([0, 1]).group_details[2]
    assert detail.state == "hung" and "made no progress" in detail.detail
    job.wait_for_log(node, "removed as hung")
    assert f"in {function_name}" in node.read_log()
    job.clear_flag(location, node)
    job.wait_for_groups(job.all_groups)


@pytest.mark.parametrize("rank", [0, 1])
def test_forked_child_delays_neither_death_detection_nor_a_restart(start_job, rank):
    timeouts = dict.fromkeys(["heartbeat_timeout", "progress_timeout", "link_timeout"], 600)
    job = start_job(MisbehavingTrainer, group_size=2, service_options=timeouts)
    node = job.get_members(2)[rank]
    job.set_flag("fork", node)
    job.wait_for_event("forked")
    job.wait_for_more_steps()
    job.kill(node)
    assert f"lost rank {rank}" in job.wait_for_groups([0, 1]).group_details[2].detail
    job.start(node)
    job.wait_for_groups(job.all_groups)


def test_sigterm_ends_a_forked_child_and_does_not_drain_its_parent(start_job):
    job = start_job(MisbehavingTrainer)
    epoch, (node,) = job.require_status().epoch, job.get_members(2)
    job.set_flag("fork", node)
    job.wait_for_event("forked")
    job.set_flag("terminate_child", node)
    assert job.wait_for_event("child_ended").exit_code == -signal.SIGTERM
    assert job.wait_for_more_steps().epoch == epoch


def test_sigterm_ends_a_learner_and_changes_no_epoch(start_job):
    job = start_job(group_size=2, padding_bytes=1 << 20)
    epoch, nodes = job.remove_group(2).epoch, job.get_members(2)
    job.start_slow_heal(2, 600)
    job.wait_until(lambda status: status.transfers)
    job.terminate(nodes[1])
    job.wait_for_success(nodes)
    status = job.wait_for_more_steps()
    assert status.epoch == epoch and not status.transfers


def test_sigint_interrupts_a_stalled_member(start_job):
    job = start_job(group_count=2)
    job.kill(*job.get_members(1))
    (node,) = job.get_members(0)
    job.wait_for_stall("below_minimum")
    node.is_exit_expected = True
    node.process.send_signal(signal.SIGINT)
    assert job.wait_for_exit(node) == [-signal.SIGINT]

"""Calls of the Replica from callbacks, signal handlers, forked children and native code."""

import ctypes
import os
import sys

import numpy as np
from jobs.trainer import Trainer

from epochfence import StepRefusedError


def run_job(create_job, trainer, group_count=1, **keywords):
    job = create_job(trainer, group_count=group_count, final_step=5, **keywords)
    job.start_all()
    job.wait_for_success()
    return job


class BufferReusingTrainer(Trainer):
    gradient = np.zeros(100)

    def compute_gradients(self, step):
        self.gradient[:] = 0
        return {"gradient": self.gradient}

    def handle_saved(self, saved):
        self.gradient[:] = 8


def test_on_saved_cannot_change_a_submitted_gradient(create_job):
    assert run_job(create_job, BufferReusingTrainer).get_events("finished")[0].weight == 0


class EvaluatingTrainer(Trainer):
    def record_evaluation(self):
        try:
            with self.replica.use_saved_state() as step_index:
                self.record_event("evaluation", result=step_index)
        except (StepRefusedError, RuntimeError) as error:
            self.record_event("evaluation", result=type(error).__name__)

    def apply_update(self, state, gradients, step_index):
        if self.consume_flag("interrupt"):
            raise KeyboardInterrupt
        if step_index == 2:
            self.record_evaluation()  # As a signal handler would.
        super().apply_update(state, gradients, step_index)

    def handle_saved(self, saved):
        if saved.index == 3:
            self.record_evaluation()

    def train(self):
        self.record_evaluation()
        try:
            super().train()
        finally:
            self.record_evaluation()


def test_use_saved_state_yields_only_saved_steps(create_job):
    results = [e.result for e in run_job(create_job, EvaluatingTrainer).get_events("evaluation")]
    # A single group applies each update twice.
    assert results == ["StepRefusedError", "RuntimeError", "RuntimeError", 3, 5]


def test_use_saved_state_refuses_the_state_of_an_interrupted_replay(start_job):
    job = start_job(EvaluatingTrainer)
    job.wait_for_step(4)
    (node,) = job.get_members(2)
    job.block_trainer("compute", node)
    job.wait_for_groups([0, 1])
    job.set_flag("interrupt", node)
    node.is_exit_expected = True
    job.clear_flag("compute", node)
    job.wait_for_exit(node)
    assert job.get_events("evaluation", group=2)[-1].result == "StepRefusedError"


class ForkingTrainer(Trainer):
    def compute_gradients(self, step):
        if (pid := os.fork()) == 0:
            sys.exit(0)
        assert (wait_status := os.waitpid(pid, 0)[1]) == 0, wait_status
        return super().compute_gradients(step)


def test_forked_child_may_call_sys_exit(create_job):
    assert run_job(create_job, ForkingTrainer).require_status().saved_step == 5


class GilHoldingTrainer(Trainer):
    def compute_gradients(self, step):
        if (self.group, step.index) == (0, 3):
            with self.replica.extend_deadline(600):
                ctypes.PyDLL(None).sleep(6)
        return super().compute_gradients(step)


def test_extended_deadline_covers_a_call_that_holds_the_gil(create_job):
    job = run_job(create_job, GilHoldingTrainer, 3, service_options={"progress_timeout": 3})
    assert job.require_status().counters["removals"] == 0

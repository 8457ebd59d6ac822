"""Large gradients: operands leave before the previous commit, and a crash repeats little."""

import os

import numpy as np
import pytest
from jobs.support import wait_for_result
from jobs.trainer import Trainer, compute_gradient

from epochfence.collective.frames import Kind
from epochfence.collective.operation import Operation
from epochfence.collective.send_queue import Priority, SendQueue
from epochfence.protocol.records import MIN_RESUMABLE_BYTES
from epochfence.rank.stripe_writer import StripeWriter
from epochfence.state.update import GROUP_SUM_KEY

LAYER_SIZE = MIN_RESUMABLE_BYTES // 4
HELD_STEP = 3


class LargeTrainer(Trainer):
    """The layer's gradient is the batch index, so a stale or missing part changes its mean."""

    final_step = HELD_STEP + 1
    held_priority = None
    """In the first all-reduce of HELD_STEP, no frame of this or a later priority leaves."""
    blocks_commit = False
    """Group 0 stores the update before HELD_STEP only once the flag `store` is set."""

    def create_replica(self, **keywords):
        is_last_rank = self.rank == int(os.environ["EPOCHFENCE_GROUP_SIZE"]) - 1
        self.layer_size = LAYER_SIZE if is_last_rank else 1
        if is_last_rank:
            self.observe_operations()
        write_update = StripeWriter.write_update

        def wait_and_write(writer, update, *arguments):
            if self.blocks_commit and (self.group, update.link.step) == (0, HELD_STEP - 1):
                wait_for_result(lambda: self.has_flag("store"), "the flag")
            return write_update(writer, update, *arguments)

        StripeWriter.write_update = wait_and_write
        return super().create_replica(**keywords)

    def observe_operations(self):
        create, record_result = Operation.__init__, Operation._record_result
        complete_receive, add_frame, held_keys = Operation.complete_receive, SendQueue.add_frame, []

        def is_held(operation):
            if operation.reduction.step == HELD_STEP and not held_keys:
                held_keys.append(operation.reduction.key)
            return operation.reduction.key in held_keys

        def create_and_mark(operation, *arguments):
            create(operation, *arguments)
            operation._queue.is_held = self.held_priority is not None and is_held(operation)

        def add_unless_held(queue, peer, payload, priority):
            if not (getattr(queue, "is_held", False) and priority >= self.held_priority):
                add_frame(queue, peer, payload, priority)

        def report_result(operation, block, span, checksum):
            record_result(operation, block, span, checksum)
            if is_held(operation):
                self.record_event("result", element_count=len(span))

        def report_frame(operation, header):
            complete_receive(operation, header)
            if header.step == HELD_STEP:
                self.record_event("frame", frame_kind=header.kind, byte_count=header.payload_bytes)

        Operation.__init__, Operation._record_result = create_and_mark, report_result
        Operation.complete_receive, SendQueue.add_frame = report_frame, add_unless_held

    def train(self):
        for step in self.replica.iter_steps(self.final_step):
            gradients = self.compute_gradients(step)
            layer = np.full(self.layer_size, step.batch_index, np.float32)
            self.replica.submit_partial_gradients({"layer": layer})
            self.replica.submit_gradients(gradients)

    def apply_update(self, state, gradients, step_index):
        mean = gradients["gradient"][0] - compute_gradient(state["weights"][0], 0)
        assert np.abs(gradients["layer"] - mean).max() < 1e-4
        super().apply_update(state, gradients, step_index)


def wait_for_result_copies(job, copy_count):
    """The last rank's results are the layer, 100 weights and 3 values of the withheld block."""
    expected = copy_count * (LAYER_SIZE + 103)

    def count_elements():
        return sum(event.element_count for event in job.get_events("result"))

    wait_for_result(lambda: count_elements() == expected, "the results")


def count_frame_bytes(job, kind, start_time=0):
    return sum(event.byte_count for event in job.get_events("frame", start_time, frame_kind=kind))


class SummandTrainer(LargeTrainer):
    """Its update also has a sum over the group's ranks, as with clipping."""

    def create_replica(self):
        return super().create_replica(compute_summand=lambda means: float(means["layer"][-1]))

    def apply_update(self, state, gradients, step_index):
        assert gradients[GROUP_SUM_KEY] == 2 * float(gradients["layer"][-1])
        super().apply_update(state, gradients, step_index)


@pytest.mark.parametrize(("trainer", "group_size"), [(LargeTrainer, 1), (SummandTrainer, 2)])
def test_step_keeps_a_dead_groups_gradient_once_each_result_has_a_copy(
    start_job, trainer, group_size
):
    job = start_job(
        trainer,
        group_size=group_size,
        held_priority=int(Priority.FURTHER_COPY),
    )
    wait_for_result_copies(job, 2)
    job.remove_group(2)
    assert "2" in job.wait_for_event("saved", index=HELD_STEP).batch_indexes
    job.wait_for_success(job.get_members(0) + job.get_members(1))
    assert len(job.get_events("compute", group=0, rank=0, index=HELD_STEP)) == 1


def test_second_failure_during_a_repair_falls_back_to_a_repetition(start_job):
    job = start_job(LargeTrainer, min_replicas=1, held_priority=int(Priority.FURTHER_COPY))
    wait_for_result_copies(job, 2)
    job.pause(*job.get_members(1))  # Some results are only on groups 1 and 2.
    job.kill(*job.get_members(2))
    wait_for_result(lambda: job.get_commands(job.get_members(0)[0], "RepairReduce"), "the repair")
    job.kill(*job.get_members(1))
    assert list(job.wait_for_event("saved", index=HELD_STEP).batch_indexes) == ["0"]
    job.wait_for_success(job.get_members(0))


def test_survivors_reuse_their_operands_if_a_result_is_lost(start_job):
    job = start_job(LargeTrainer, held_priority=int(Priority.FIRST_COPY))
    wait_for_result_copies(job, 1)
    first_bytes = count_frame_bytes(job, Kind.CONTRIBUTION)
    job.remove_group(2)
    assert "2" not in job.wait_for_event("saved", index=HELD_STEP).batch_indexes
    job.wait_for_success(job.get_members(0) + job.get_members(1))
    # Without reuse they would exchange a whole gradient. The lost slice is a third of it.
    assert count_frame_bytes(job, Kind.CONTRIBUTION) - first_bytes < 0.34 * MIN_RESUMABLE_BYTES


def test_operands_but_no_results_are_sent_before_the_previous_commit(start_job):
    job = start_job(LargeTrainer, blocks_commit=True)
    expected = 2 * MIN_RESUMABLE_BYTES
    wait_for_result(lambda: count_frame_bytes(job, Kind.CONTRIBUTION) >= expected, "the operands")
    assert job.require_status().saved_step == HELD_STEP - 2
    assert not job.get_events("result")
    job.set_flag("store", *job.get_members(0))
    job.wait_for_success()


class DivergingTrainer(LargeTrainer):
    """Group 1 reaches another state in its first application of the step before HELD_STEP."""

    has_diverged = False

    def apply_update(self, state, gradients, step_index):
        super().apply_update(state, gradients, step_index)
        if (self.group, step_index, self.has_diverged) == (1, HELD_STEP - 1, False):
            self.has_diverged = True
            state["weights"][-1] += 1


def test_overwritten_gradient_is_computed_again_for_a_retry(start_job):
    job = start_job(DivergingTrainer, group_count=2, blocks_commit=True)
    expected = MIN_RESUMABLE_BYTES
    wait_for_result(lambda: count_frame_bytes(job, Kind.CONTRIBUTION) >= expected, "the operands")
    job.set_flag("store", *job.get_members(0))
    job.wait_for_success()
    assert len(job.get_events("compute", group=0, index=HELD_STEP - 1)) == 2

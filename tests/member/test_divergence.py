"""Non-finite gradients and checksum mismatches."""

import time

import numpy as np
from jobs.support import wait_for_result
from jobs.trainer import Trainer, compute_gradient

from epochfence.testing.memory_faults import create_writable_alias


def test_non_finite_gradient_is_left_out_and_its_batch_is_issued_again(start_job):
    job = start_job(group_size=2)
    node, epoch = job.get_members(2)[1], job.require_status().epoch
    step_index = job.block_trainer("compute", node)
    batch_index = job.get_events("compute", group=2, index=step_index)[-1].batch_index
    job.set_flag("non_finite_once", node)
    job.clear_flag("compute", node)
    assert job.wait_for_event("saved", index=step_index).batch_indexes.keys() == {"0", "1"}
    wait_for_result(lambda: batch_index in job.get_saved_batches(), f"batch {batch_index}")
    status = job.require_status()
    assert status.groups == (0, 1, 2) and not status.counters.get("removals")
    assert (status.epoch, status.counters["rejected_gradients"]) == (epoch, 1)


def test_non_finite_gradients_on_all_groups_stall_the_job_and_remove_nobody(start_job):
    job = start_job()
    step_index = job.block_trainer("apply", *job.get_members(0))
    job.set_flag("non_finite", *job.get_all_members())
    job.clear_flag("apply", *job.get_members(0))
    status = job.wait_for_stall("non_finite_gradients")
    assert status.saved_step <= step_index + 1
    job.clear_flag("non_finite", *job.get_all_members())
    status = job.wait_for_more_steps()
    assert status.stall_reason is None and not status.counters.get("removals")


def test_majority_removes_a_diverged_group_which_then_heals(start_job):
    job = start_job(group_size=2)
    epoch = job.require_status().epoch
    job.set_flag("flip_bit_once", job.get_members(2)[1])
    job.wait_until(lambda status: status.epoch > epoch)
    status = job.wait_for_groups(job.all_groups)
    assert "diverged from the majority's checksum" in status.group_details[2].detail
    assert status.counters["removals"] == status.counters["checksum_mismatches"] == 1


def test_mismatch_without_a_majority_is_retried_with_the_verified_gradients(start_job):
    job = start_job(group_count=2)
    epoch, (node,) = job.require_status().epoch, job.get_members(1)
    step_index = job.block_trainer("apply", node)
    job.set_flag("flip_bit_once", node)
    job.clear_flag("apply", node)
    status = job.wait_for_more_steps()
    assert status.epoch == epoch and status.counters["checksum_mismatches"] == 1
    for group in job.all_groups:
        assert len(job.get_events("compute", group=group, index=step_index)) == 1


def test_persistent_mismatch_saves_nothing_and_names_the_tensors(start_job):
    job = start_job(group_count=2, group_size=2)
    node = job.get_members(1)[1]
    job.set_flag("flip_bit", node)
    status = job.wait_until(lambda status: "tensors differ" in (status.stall_reason or ""))
    assert status.stall_kind == "checksum_mismatch"
    assert status.stall_reason.endswith("1 tensors differ: weights (rank 1)")
    time.sleep(0.5)
    assert job.require_status().saved_step == status.saved_step
    job.clear_flag("flip_bit", node)
    assert job.wait_for_more_steps().stall_reason is None


class NonFiniteWarmupTrainer(Trainer):
    def compute_gradients(self, step):
        gradients = super().compute_gradients(step)
        return {"gradient": np.full(100, np.inf)} if step.is_warmup else gradients


def test_non_finite_warmup_gradient_is_discarded(start_job):
    job = start_job(NonFiniteWarmupTrainer, compile_seconds=1)
    job.wait_for_more_steps()
    job.remove_group(2)
    job.start(*job.get_members(2))
    job.wait_for_groups(job.all_groups)
    assert job.get_events("compute", is_warmup=True)
    assert not job.wait_for_more_steps().counters["rejected_gradients"]


class VersionedTrainer(Trainer):
    def create_replica(self):
        return super().create_replica(environment={"optimizer": f"rate-{self.learning_rate}"})


def test_replay_mismatch_names_the_environment_entries_that_differ(start_job):
    job = start_job(VersionedTrainer, padding_bytes=1 << 20)
    job.remove_group(2)
    (node,) = job.get_members(2)
    job.set_trainer(node, learning_rate=0.25)
    job.start_slow_heal(2, 0.5)
    error = job.run_until_error(node).splitlines()[-1]
    assert error.endswith("Differences: optimizer is rate-0.25 here and rate-0.125 on the source.")


class CorruptSavedCopyTrainer(Trainer):
    def compute_gradients(self, step):
        if self.has_flag("corrupt_saved_copy"):
            with self.replica.use_saved_state():
                self.replica._executor.shard._saved.data[0] ^= 1
            self.record_event("corrupt")
            self.consume_flag("corrupt_saved_copy")
            self.block_on_flag("corrupt_compute", step.index)
        return super().compute_gradients(step)


def test_job_resumes_although_the_only_survivor_has_a_corrupt_saved_copy(start_job):
    job = start_job(CorruptSavedCopyTrainer, group_count=2, padding_bytes=1 << 20)
    (lost,), (survivor,) = job.get_members(0), job.get_members(1)
    job.wait_for_more_steps()
    job.set_flag("corrupt_compute", survivor)
    job.set_flag("corrupt_saved_copy", survivor)
    job.wait_for_event("corrupt")
    lost.environment["TRAINER_SEED"] = "1"
    job.restart(lost, wipe=True)
    job.wait_for_log(survivor, "of the saved copy of step")
    job.clear_flag("corrupt_compute", survivor)
    assert job.wait_for_more_steps(20).stall_reason is None


class MixedPrecisionTrainer(Trainer):
    """The computation reads a copy of the weights that each update overwrites."""

    def create_state(self):
        state = super().create_state()
        return {**state, "working_copy": state["weights"].copy()}

    def compute_gradients(self, step):
        if self.consume_flag("corrupt_copy_once"):
            with self.replica.use_saved_state():  # The last step's checksum has been compared.
                create_writable_alias(self.state["working_copy"])[0] *= -1
        super().compute_gradients(step)
        return {"gradient": compute_gradient(self.state["working_copy"], step.batch_index)}

    def apply_update(self, state, gradients, step_index):
        super().apply_update(state, gradients, step_index)
        state["working_copy"][:] = state["weights"]


def test_verification_discards_the_gradient_of_a_tensor_that_the_update_repairs(start_job):
    job = start_job(MixedPrecisionTrainer, group_size=2)
    epoch = job.require_status().epoch
    job.set_flag("corrupt_copy_once", job.get_members(2)[1])
    job.wait_until(lambda status: status.epoch > epoch)
    status = job.wait_for_groups(job.all_groups)
    assert "computed on a corrupt state on rank 1" in status.group_details[2].detail
    assert status.counters["checksum_mismatches"] == 1
    job.check_saved_steps()

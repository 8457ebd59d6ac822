"""No group applies a gradient before its sender has verified the state that it came from."""

import time

import numpy as np
import pytest
from jobs.support import wait_for_result
from jobs.trainer import Trainer

from epochfence import ConfigurationError, Replica
from epochfence.rank.effects import VerificationEnded
from epochfence.state.shard import Shard
from epochfence.testing.memory_faults import create_writable_alias


class PipelineTrainer(Trainer):
    """Rank 1 is a frozen pipeline stage, and the gradient of rank 0 depends on its weights."""

    frozen_gradient_size = 1
    is_corrupt = False

    def inject_faults(self, step):
        worker = self.replica._executor._states
        find_suspect_tensors, complete = Shard.find_suspect_tensors, worker._complete

        def block_checksum(shard):
            self.block_on_flag("checksum", step.index)
            return find_suspect_tensors(shard)

        def drop_verification(completion):
            if not isinstance(completion, VerificationEnded):
                complete(completion)

        with self.replica.use_saved_state():  # The last step's checksum has been compared.
            Shard.find_suspect_tensors = block_checksum
            if self.has_flag("corrupt"):
                create_writable_alias(self.state["weights"])[0] *= -1
                worker._complete, self.is_corrupt = drop_verification, True
        self.record_event("injected", index=step.index)

    def compute_gradients(self, step):
        path = self.directory / f"activation-{self.group}-{step.index}"
        if self.rank == 0:
            wait_for_result(path.exists)
            activation = float(path.read_text())
            return {"gradient": super().compute_gradients(step)["gradient"] + activation}
        if self.consume_flag("inject"):
            self.inject_faults(step)
        path.with_suffix(".tmp").write_text(str(self.state["weights"][0] - 1))
        path.with_suffix(".tmp").rename(path)
        return {"gradient": np.zeros(self.frozen_gradient_size)}

    def apply_update(self, state, gradients, step_index):
        if self.is_corrupt:  # An acknowledgement would reveal the corruption.
            self.block_on_flag("corrupt", step_index)
        if self.rank == 0:
            super().apply_update(state, gradients, step_index)
        else:
            state["step_index"] += 1

    def handle_saved(self, saved):
        if self.rank == 0:
            super().handle_saved(saved)


def inject_faults(job, *flags: str) -> int:
    """Set `flags` on rank 1 of group 2, and return the step in which they take effect."""
    job.wait_for_more_steps()
    for flag in (*flags, "inject"):
        job.set_flag(flag, job.get_members(2)[1])
    return job.wait_for_event("injected").index


@pytest.mark.parametrize("frozen_gradient_size", [0, 1])
@pytest.mark.parametrize("flags", [["checksum"], []], ids=["checksum runs", "result is lost"])
def test_corrupt_gradient_is_not_kept_when_its_group_and_the_service_fail(
    start_job, flags, frozen_gradient_size
):
    """A recovery keeps a step that all its reporting groups have acknowledged."""
    job = start_job(
        PipelineTrainer,
        group_size=2,
        frozen_gradient_size=frozen_gradient_size,
    )
    step_index = inject_faults(job, "corrupt", *flags)
    time.sleep(1)  # Groups that had the whole gradient would acknowledge the step meanwhile.
    job.kill(job.services[0], *job.get_members(2))
    job.start(job.services[0])
    assert "2" not in job.wait_for_event("saved", group=0, index=step_index).batch_indexes


def test_group_with_a_hung_checksum_is_removed(start_job):
    options = {"progress_timeout": 3}
    job = start_job(PipelineTrainer, group_size=2, service_options=options)
    inject_faults(job, "checksum")
    assert "no progress" in job.wait_for_groups(range(2)).group_details[2].detail
    job.clear_flag("checksum", job.get_members(2)[1])
    job.wait_for_groups(job.all_groups)


class WritingTrainer(Trainer):
    """From step 9 on, the loop changes `bias` in the same way on every group."""

    location = "start"
    is_update_only = False

    def create_state(self):
        return {**super().create_state(), "bias": np.zeros(3)}

    def create_replica(self):
        return super().create_replica(
            update_only=["bias"] * self.is_update_only,
            writable=["bias"] * (not self.is_update_only),
        )

    def change_bias(self, step, location):
        if step.index >= 9 and location == self.location:
            self.state["bias"] += 1

    def train(self):
        for step in self.replica.iter_steps(self.final_step):
            self.change_bias(step, "start")
            if step.index >= 9 and self.location == "rebinding":
                self.state["bias"] = self.state["bias"] + 1
            gradients = self.compute_gradients(step)
            self.change_bias(step, "end")
            self.replica.submit_gradients(gradients)
            self.change_bias(step, "submitted")


@pytest.mark.parametrize("is_update_only", [False, True])
@pytest.mark.parametrize("location", ["start", "end", "submitted", "rebinding"])
def test_loop_that_changes_the_state_fails_and_leaves_replayable_steps(
    create_job, location, is_update_only
):
    job = create_job(WritingTrainer, location=location, is_update_only=is_update_only)
    for node in job.get_all_members():
        node.is_exit_expected = True
    job.start_all()
    is_read_only = is_update_only and location != "rebinding"
    expected = "is read-only" if is_read_only else "state tensor 'bias' was"
    wait_for_result(lambda: any(expected in node.read_log() for node in job.get_all_members()))
    job.kill(*job.get_all_members())
    assert max(event.index for event in job.get_events("saved")) <= 8 + (location == "submitted")
    job.set_trainer(*job.get_all_members(), location="nowhere", final_step=12)
    job.start(*job.get_all_members())
    job.wait_for_success()


class HalfPrecisionTrainer(Trainer):
    """The computation reads a float16 copy that each update overwrites."""

    final_step = 12
    flipped_step = 0

    def create_state(self):
        return {**super().create_state(), "half": np.ones(100_000, np.float16)}

    def create_replica(self):
        return super().create_replica(update_only=["padding"])

    def compute_gradients(self, step):
        if (step.index, self.group) == (self.flipped_step, 1):
            self.flipped_step = 0
            create_writable_alias(self.state["half"]).view(np.uint16)[0] ^= 1 << 15
        return {"gradient": super().compute_gradients(step)["gradient"] * self.state["half"][0]}

    def apply_update(self, state, gradients, step_index):
        super().apply_update(state, gradients, step_index)
        state["half"][:] = 1


@pytest.mark.parametrize("flipped_step", [1, 6])
def test_flipped_bit_in_an_overwritten_copy_reaches_no_saved_step(create_job, flipped_step):
    job = create_job(HalfPrecisionTrainer, flipped_step=flipped_step, padding_bytes=1 << 20)
    job.start_all()
    job.wait_for_success()
    assert job.require_status().counters["checksum_mismatches"] == 1
    job.check_saved_steps()


class PendingCommitTrainer(HalfPrecisionTrainer):
    """Group 1 has no `on_saved`, and submits while the other groups still apply an update."""

    def create_replica(self):
        return Trainer.create_replica(self, **({"on_saved": None} if self.group == 1 else {}))

    def apply_update(self, state, gradients, step_index):
        time.sleep(0 if self.group == 1 else 5 * self.compute_seconds)
        super().apply_update(state, gradients, step_index)


def test_verification_that_overlaps_a_commit_detects_a_flipped_bit(create_job):
    job = create_job(PendingCommitTrainer, flipped_step=6)
    job.start_all()
    job.wait_for_success()
    assert job.require_status().counters["checksum_mismatches"] == 1
    job.check_saved_steps()


@pytest.mark.parametrize("update_only", ["weights", ["momentum"], 3])
def test_update_only_must_name_state_tensors(update_only):
    with pytest.raises(ConfigurationError, match="update_only"):
        Replica({"weights": np.zeros(1)}, print, update_only=update_only)

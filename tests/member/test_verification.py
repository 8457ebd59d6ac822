"""No group applies a gradient before its sender has verified the state that it came from."""

import time

import numpy as np
import pytest
from jobs.support import wait_for_result
from jobs.trainer import Trainer

from epochfence.protocol.rank_messages import StateVerified
from epochfence.state import Shard

SERVICE_OPTIONS = {"applied_steps": "always-verified"}


class PipelineTrainer(Trainer):
    """Rank 1 is a frozen pipeline stage, and the gradient of rank 0 depends on its weights."""

    frozen_gradient_size = 1
    is_corrupt = False

    def inject_faults(self, step):
        executor = self.replica._executor
        compute_manifest, send_reply = Shard.compute_manifest, executor._send_reply

        def block_checksum(shard):
            self.block_on_flag("checksum", step.index)
            return compute_manifest(shard)

        def drop_verification(reply):
            if not isinstance(reply, StateVerified):
                send_reply(reply)

        with self.replica.use_saved_state():  # The last step's checksum has been compared.
            Shard.compute_manifest = block_checksum
            if self.has_flag("corrupt"):
                self.state["weights"] += 1000
                executor._send_reply, self.is_corrupt = drop_verification, True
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
        service_options=SERVICE_OPTIONS,
        frozen_gradient_size=frozen_gradient_size,
    )
    step_index = inject_faults(job, "corrupt", *flags)
    time.sleep(1)  # Groups that had the whole gradient would acknowledge the step meanwhile.
    job.kill(job.services[0], *job.get_members(2))
    job.start(job.services[0])
    assert "2" not in job.wait_for_event("saved", group=0, index=step_index).batch_indexes


def test_group_with_a_hung_checksum_is_removed(start_job):
    options = {**SERVICE_OPTIONS, "progress_timeout": 3}
    job = start_job(PipelineTrainer, group_size=2, service_options=options)
    inject_faults(job, "checksum")
    assert "no progress" in job.wait_for_groups(range(2)).group_details[2].detail
    job.clear_flag("checksum", job.get_members(2)[1])
    job.wait_for_groups(job.all_groups)

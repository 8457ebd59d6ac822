"""A real job whose updates are large enough for the erasure code."""

import numpy as np
import pytest
from jobs.trainer import Trainer

from epochfence.checkpoint.export import export_from_disks
from epochfence.checkpoint.resumability import check_resumable
from epochfence.errors import StorageError
from epochfence.protocol.erasure_code import MIN_CODED_BYTES
from epochfence.rank import stripe_writer
from epochfence.storage.stripe_file import StripeFile

STEP_COUNT = 4


class LargeUpdateTrainer(Trainer):
    """From step 2 on, its stripes are written during the apply."""

    def create_state(self):
        stripe_writer.MIN_EARLY_WRITE_BYTES = stripe_writer.MIN_EARLY_WRITE_SHARE = 0
        return super().create_state()

    def compute_gradients(self, step):
        if step.index > STEP_COUNT:
            self.block_on_flag("paused", step.index)
        noise = np.random.default_rng(step.batch_index).random(MIN_CODED_BYTES // 8 + 3)
        return super().compute_gradients(step) | {"noise": noise}


def test_saved_steps_outlast_a_power_loss_and_two_lost_disks(create_job):
    job = create_job(LargeUpdateTrainer, group_count=5, min_replicas=5, final_step=STEP_COUNT + 1)
    job.set_flag("paused", *job.get_all_members())
    job.start_all()
    job.wait_until(lambda status: status.saved_step == STEP_COUNT)
    job.kill(*job.nodes)
    job.wipe(*job.get_members(0, 3))
    paths = (job.directory / "data").rglob("slot-*.stripe")
    entries = filter(None, (StripeFile.load_entry(path, is_update=True) for path in paths))
    assert {entry.stripe.data_count for entry in entries} == {3}

    check_resumable(job.directory / "data", STEP_COUNT)
    trainer = object.__new__(LargeUpdateTrainer)
    trainer.directory, trainer.group, trainer.rank = job.directory, 0, 0
    info = export_from_disks([job.directory / "data"], job.directory / "out", trainer.apply_update)
    assert info.step == STEP_COUNT
    (hidden := job.get_members(1)[0].data_directory / "updates").rename(job.directory / "hidden")
    with pytest.raises(StorageError, match="stripes of rank 0"):
        check_resumable(job.directory / "data", STEP_COUNT)
    (job.directory / "hidden").rename(hidden)

    job.clear_flag("paused", *job.get_all_members())
    job.start_all()
    assert job.wait_for_event("finished", group=0).state_index == STEP_COUNT + 1

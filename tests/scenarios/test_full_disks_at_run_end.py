"""A run that ends on full disks still writes its last checkpoint."""

import pytest
from scenarios.test_restore_points import start_job

from epochfence.protocol import service_messages as messages


@pytest.mark.parametrize("is_reserve_exhausted", [False, True])
def test_last_checkpoint_takes_the_space_of_a_retained_checkpoint(is_reserve_exhausted):
    job = start_job(2, 2)
    job.finish_checkpoint()
    for group in range(2):
        job.send_message(group, messages.PendingDrain(is_forced=True))
    job.save_step()
    job.wait_until(lambda: job.get_messages(messages.WriteCheckpoint)[-1].snapshot.step == 11)
    job.clear_messages()
    for group in range(2):
        job.send_message(group, messages.StorageFailed("full", True, is_reserve_exhausted))
    job.run_for(1)
    has_space = not is_reserve_exhausted or 2 not in job.list_steps()
    if has_space and job.get_messages(messages.WriteCheckpoint):
        job.finish_checkpoint()
    job.run_for(1)
    assert job.get_receivers(messages.Release) == {0, 1}
    assert job.commit.checkpoint.step == 11, job.list_steps()

"""Disk use and the repair of lost stripes in real jobs."""

from contextlib import suppress

import pytest

from epochfence.quorum.settings import QuorumSettings
from epochfence.testing.cluster import Node

PADDING_BYTES = 1 << 20
CHECKPOINT_INTERVAL = 8


def list_stripe_sizes(node: Node, kind: str) -> list[int]:
    sizes = []
    for path in (node.data_directory / kind).iterdir():
        with suppress(FileNotFoundError):
            sizes.append(path.stat().st_size)
    return [size for size in sizes if size]


@pytest.mark.parametrize("retained_count", [1, QuorumSettings.retained_checkpoints])
def test_disk_use_is_bounded(start_job, retained_count):
    options = {"checkpoint_interval": CHECKPOINT_INTERVAL, "retained_checkpoints": retained_count}
    job = start_job(padding_bytes=PADDING_BYTES, service_options=options)
    # A new term deletes nothing at first, and unused slots outlive one more truncation.
    job.wait_until(lambda status: status.uptime_seconds > 6)
    job.wait_for_more_steps(8 * CHECKPOINT_INTERVAL)
    for _ in range(10):
        status = job.wait_for_more_steps(3 * CHECKPOINT_INTERVAL)
        for node in job.get_all_members():
            assert len(list_stripe_sizes(node, "checkpoints")) <= 3 + retained_count
            assert len(list_stripe_sizes(node, "updates")) <= 16 * CHECKPOINT_INTERVAL
    assert status.saved_step > 32 * CHECKPOINT_INTERVAL


@pytest.mark.parametrize("lost_groups", [(2, 3), (0, 2)])
def test_repair_after_a_removal_tolerates_two_more_lost_disks(start_job, lost_groups):
    # Groups 1 and `lost_groups` are the only holders of some chunks before the repair.
    job = start_job(group_count=7, min_replicas=4, padding_bytes=PADDING_BYTES)
    job.wait_for_more_steps()
    removed_step = job.remove_group(1).recent_epochs[-1].first_step
    job.wait_until(lambda status: status.checkpoint_step >= removed_step - 1)
    job.wait_for_more_steps()
    job.kill(*job.nodes)
    saved_step = max(event.index for event in job.get_events("saved"))

    job.wipe(job.services[0], *job.get_members(1, *lost_groups))
    for node in job.get_all_members():
        node.environment["TRAINER_SEED"] = "1"  # The initial state is no base for a replay.
    job.start_all()
    job.force_stall("for the service with that log")
    status = job.wait_for_groups(job.all_groups)
    assert status.saved_step >= saved_step
    job.wait_for_event("saved", index=job.wait_for_more_steps().saved_step)

"""A learner receives only the bytes that it lacks."""

import re

from jobs.job import Job, wait_for_result

from epochfence.testing.cluster import Node

PADDING_BYTES = 32 << 20
"""Far more than the updates of any test, so a replay is cheaper than a copy."""
HEAL_PATTERN = re.compile(r"heal ended at step (\d+) .* (\d+) state bytes and (\d+) update bytes")


def get_log_offsets(*nodes: Node) -> dict[Node, int]:
    return {node: len(node.read_log()) for node in nodes}


def count_received_bytes(node: Node, log_offsets: dict[Node, int]) -> tuple[int, int]:
    """Return the state bytes and update bytes of the heals that ended after `log_offsets`."""
    heals = wait_for_result(
        lambda: HEAL_PATTERN.findall(node.read_log()[log_offsets[node] :]), "the end of a heal"
    )
    return sum(int(heal[1]) for heal in heals), sum(int(heal[2]) for heal in heals)


def has_whole_checkpoint(node: Node) -> bool:
    paths = node.data_directory.glob("checkpoints/*.stripe")
    return any(path.stat().st_size > PADDING_BYTES for path in paths)


def start_padded_job(start_job, **keywords) -> Job:
    job = start_job(padding_bytes=PADDING_BYTES, compute_seconds=0.1, **keywords)
    job.wait_for_more_steps()
    return job


def test_paused_group_only_replays(start_job):
    job = start_padded_job(start_job)
    (node,) = job.get_members(2)
    log_offsets = get_log_offsets(node)
    job.pause(node)
    job.wait_for_groups([0, 1])
    job.wait_for_more_steps(5)
    job.resume(node)
    job.wait_for_groups(job.all_groups)
    state_bytes, update_bytes = count_received_bytes(node, log_offsets)
    assert state_bytes == 0 and 0 < update_bytes < PADDING_BYTES // 100


def test_surviving_rank_replays_while_its_sibling_copies(start_job):
    job = start_padded_job(start_job, group_size=2)
    survivor, replaced = job.get_members(2)
    log_offsets = get_log_offsets(survivor, replaced)
    job.kill(replaced)
    job.wait_for_groups([0, 1])
    replaced.environment["TRAINER_SEED"] = "1"
    job.restart(replaced, wipe=True)
    job.wait_for_groups(job.all_groups)
    state_bytes, update_bytes = count_received_bytes(survivor, log_offsets)
    assert state_bytes == 0 and update_bytes > 0
    assert count_received_bytes(replaced, log_offsets)[0] >= PADDING_BYTES


def test_restarted_process_uses_the_checkpoint_on_its_own_disk(start_job):
    # With three holders, each disk has the whole checkpoint.
    job = start_padded_job(start_job)
    (node,) = job.get_members(2)
    wait_for_result(lambda: has_whole_checkpoint(node), "a checkpoint")
    log_offsets = get_log_offsets(node)
    job.remove_group(2)
    node.environment["TRAINER_SEED"] = "1"
    job.wait_for_more_steps(5)
    job.start(node)
    job.wait_for_groups(job.all_groups)
    state_bytes, update_bytes = count_received_bytes(node, log_offsets)
    assert state_bytes == 0 and update_bytes > 0

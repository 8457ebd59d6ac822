import shutil
import threading
import time
from contextlib import closing
from types import SimpleNamespace

import numpy as np
import pytest
from healing.healing_cluster import JOB_ID, apply_gradients, wait_until
from msgspec.structs import replace

from epochfence.errors import EpochfenceError, ReplayMismatchError
from epochfence.healing import session, spool
from epochfence.launcher.saved_copies import SavedCopyFile
from epochfence.protocol.rank_messages import RankPosition
from epochfence.protocol.service_messages import TransferFailed
from epochfence.rank.state_worker import StateWorker


def start_heal(job, member, **options):
    member.healer.start_heal(job.create_command(**options))
    return member


def test_learner_copies_replays_and_follows(create_job):
    job = create_job(5)
    job.run_steps(2)
    job.write_checkpoint()
    job.run_steps(80)
    learner = start_heal(job, job.add_member(9))
    learner.wait_for_step(job.value)
    for step_count in (1, 3):
        learner.healer.follow_target(job.run_steps(step_count))
        learner.wait_for_step(job.value)
    assert learner.applied_steps == list(range(3, 87))
    progress = learner.healer.get_progress()
    assert (progress.step, progress.verified_bytes) == (86, learner.shard.byte_count)
    assert (progress.rejected_chunk_count, progress.missing) == (0, "")
    learner.healer.stop_heal()
    learner.shard.ensure_saved()
    learner.state["weights"] += 1
    assert learner.shard.restore_state() and learner.healer.get_progress() is None


@pytest.mark.parametrize("missed_count", [0, 4])
def test_recent_state_is_only_replayed(create_job, missed_count):
    job = create_job(3)
    paused = job.add_member(9, seed=0)
    job.run_steps(2, others=(paused,))
    job.run_steps(missed_count)
    job.write_checkpoint()
    start_heal(job, paused).wait_for_step(job.value)
    assert paused.healer.get_progress().received_bytes == 0
    assert len(paused.applied_steps) == missed_count


def test_initial_state_that_equals_the_target_is_not_replaced(create_job):
    """Its checksum may admit the rank at any time, such as after the install of a snapshot."""
    job = create_job(3)
    learner = job.add_member(9, seed=0)
    job.run_steps(2, others=(learner,))
    job.write_checkpoint()
    job.run_steps(2, others=(learner,))
    learner.shard.save_step(learner.shard.compute_manifest(), 0)  # As in the next Replica.
    start_heal(job, learner).wait_for_step(job.value)
    assert learner.applied_steps == []


def test_replay_ends_on_the_first_reported_state_that_equals_the_target(create_job, monkeypatch):
    def negate_weights(state, *_):
        state["weights"] *= -1

    monkeypatch.setattr("healing.healing_cluster.apply_gradients", negate_weights)
    monkeypatch.setattr("epochfence.healing.replay.BATCH_SECONDS", 0)
    job = create_job(3)
    job.write_checkpoint()
    job.run_steps(5)
    learner = start_heal(job, job.add_member(9))
    learner.wait_for_step(job.value)
    assert learner.applied_steps == [1]
    learner.healer.follow_target(job.run_steps(1))
    learner.wait_for_step(job.value)
    assert learner.applied_steps == [1, 6]


def test_rank_with_an_older_state_enters_no_epoch(create_job):
    job = create_job(3)
    learner = job.add_member(9, seed=0)
    older, head = job.run_steps(2, others=(learner,)), job.run_steps(1)
    worker = SimpleNamespace(_shard=learner.shard)
    with pytest.raises(EpochfenceError, match="admitted on step 3"):
        StateWorker.save_healed_state(worker, head.step, head.checksums[0])
    assert learner.shard.position == (2, older.checksums[0])


@pytest.mark.parametrize("is_restarted", [False, True])
def test_state_in_memory_is_replayed_when_the_head_has_a_checkpoint(create_job, is_restarted):
    job = create_job(3)
    with closing(SavedCopyFile()) as saved_copy:
        learner = job.add_member(9, seed=0, saved_copy_path=saved_copy.path)
        job.run_steps(2, others=(learner,))
        if is_restarted:
            learner.close()
            learner.shard.close()
            learner = job.add_member(9, saved_copy_path=saved_copy.path)
        job.run_steps(1)
        start_heal(job, learner, checkpoint=job.write_checkpoint()).wait_for_step(job.value)
    assert learner.healer.get_progress().received_bytes == 0
    assert learner.applied_steps == [3]


@pytest.mark.parametrize("cause", ["foreign_state", "truncated_log"])
def test_unusable_own_state_falls_back_to_the_snapshot(create_job, cause):
    job = create_job(3)
    learner = job.add_member(9, seed=int(cause == "foreign_state"))
    learner.shard.save_step(learner.shard.compute_manifest(), 0)
    job.run_steps(3)
    job.write_checkpoint()
    if cause == "truncated_log":
        for holder in job.holders:
            holder.store.retain_objects([3], 2).result()
            holder.server.catalog.clear_updates()
    start_heal(job, learner).wait_for_step(job.value)
    assert learner.applied_steps == []


def test_restart_uses_the_checkpoint_on_its_own_disk(create_job):
    job = create_job(3)
    checkpoint = job.write_checkpoint()
    job.run_steps(2)
    job.holders.pop().close()
    job.run_steps(2)
    job.write_checkpoint()
    restarted = start_heal(job, job.add_member(2), checkpoint=checkpoint)
    restarted.wait_for_step(job.value)
    assert restarted.healer.get_progress().received_bytes == 0


def test_retry_fetches_only_missing_chunks_within_the_rate_limit(create_job):
    job = create_job(3)
    job.write_checkpoint()
    learner = job.add_member(9, rate_limit=4e6)
    initial_checksum, start_time = learner.shard.compute_manifest().checksum, time.monotonic()
    start_heal(job, learner)
    wait_until(lambda: learner.healer.get_progress().verified_bytes > 500_000)
    learner.healer.abort_transfers(["t1"])
    for holder in job.holders:
        holder.server.abort_transfers(["t1"])
        holder.server.set_epoch(JOB_ID, 2)
    job.run_steps(3)
    assert learner.shard.compute_manifest().checksum == initial_checksum
    start_heal(job, learner, transfer_id="t2", epoch=2).wait_for_step(job.value)
    assert time.monotonic() - start_time >= learner.shard.byte_count / 4e6
    assert learner.healer.get_progress().received_bytes < 1.5 * learner.shard.byte_count


def test_equal_chunks_of_the_saved_copy_are_reused(create_job):
    job = create_job(2)
    job.write_checkpoint()
    learner = job.add_member(9, seed=0)
    learner.state["weights"][0, 0] = -1
    learner.shard.save_step(learner.shard.compute_manifest(), 0)
    start_heal(job, learner).wait_for_step(job.value)
    assert 0 < learner.healer.get_progress().received_bytes < learner.shard.byte_count / 10


@pytest.mark.parametrize("has_disk_space", [True, False])
def test_updates_are_spooled_while_the_trainer_is_busy(create_job, monkeypatch, has_disk_space):
    monkeypatch.setattr(spool, "MIN_MEMORY_BYTES", 0)
    monkeypatch.setattr(spool, "RESERVED_DISK_BYTES", 0 if has_disk_space else 1 << 62)
    job = create_job(2, row_count=8)
    job.write_checkpoint()
    job.run_steps(30)
    learner, warmed_up = job.add_member(9), threading.Event()
    learner.trainer.submit(warmed_up.wait, 60)
    start_heal(job, learner)
    expected_bytes = (30 if has_disk_space else 2) * 4 * job.gradient_size
    wait_until(lambda: learner.healer.get_progress().update_bytes >= expected_bytes)
    assert learner.replies == []
    warmed_up.set()
    learner.wait_for_step(job.value)
    assert learner.applied_steps == list(range(1, 31))


def test_stop_cancels_a_queued_install(create_job):
    job = create_job(1)
    learner, warmed_up = job.add_member(9), threading.Event()
    manifest = learner.shard.compute_manifest()
    learner.shard.save_step(manifest, 0)
    learner.trainer.submit(warmed_up.wait, 60)
    start_heal(job, learner)
    wait_until(lambda: learner.healer.get_progress().verified_bytes == manifest.byte_count)
    learner.healer.stop_heal()
    warmed_up.set()
    assert learner.trainer.submit(learner.shard.restore_state).result()
    assert (learner.shard.position, learner.replies) == ((0, manifest.checksum), [])


def test_staged_chunk_that_is_corrupted_in_memory_is_fetched_again(create_job):
    job = create_job(1)
    learner, warmed_up = job.add_member(9), threading.Event()
    learner.trainer.submit(warmed_up.wait, 60)
    start_heal(job, learner)
    wait_until(lambda: learner.healer.get_progress().verified_bytes == learner.shard.byte_count)
    learner.shard.find_chunk_sets(job.value.checksums[0])[0].chunks[5][0] ^= 1
    warmed_up.set()
    learner.wait_for_step(job.value)


def test_third_replay_mismatch_is_terminal(create_job):
    job = create_job(2)
    job.write_checkpoint()
    job.run_steps(2)
    learner = job.add_member(9)
    learner.apply_gradients = lambda state, gradients, step: apply_gradients(state, gradients, 7)
    start_heal(job, learner)
    wait_until(lambda: learner.failures)
    assert isinstance(learner.failures[0], ReplayMismatchError)
    assert "numpy is 2.0 here and 2.1 on the source" in str(learner.failures[0])
    assert [reply.checksum for reply in learner.replies].count("") == 3
    assert learner.shard.position[1] == ""


def restart_all(job, lost_groups):
    for group, holder in enumerate(job.holders):
        holder.close()
        if group in lost_groups:
            shutil.rmtree(holder.store.directory)
    job.holders = [job.add_member(group, seed=group + 1) for group in range(len(job.holders))]


@pytest.mark.parametrize("damage", ["lost", "flipped", "torn"])
def test_cold_start_tolerates_two_damaged_disks(create_job, damage):
    job = create_job(6)
    job.run_steps(1)
    checkpoint = job.write_checkpoint()
    job.run_steps(4)
    for holder in job.holders[2:4] if damage != "lost" else ():
        for path in holder.store.directory.rglob("*.stripe"):
            data = np.fromfile(path, np.uint8)
            data[5000::100_000] ^= 1
            data[: len(data) // 2 if damage == "torn" else None].tofile(path)
    restart_all(job, (2, 3) if damage == "lost" else ())
    for member in job.holders:
        start_heal(job, member, checkpoint=checkpoint)
    for member in job.holders:
        member.wait_for_step(job.value)


def test_missing_chunks_are_named_and_a_newer_snapshot_ends_the_heal(create_job, monkeypatch):
    monkeypatch.setattr(session, "MISSING_TIMEOUT_SECONDS", 0.1)
    job = create_job(6)
    job.write_checkpoint()
    job.run_steps(1)
    learner = start_heal(job, job.add_member(9), sources=job.holders[3:])
    wait_until(lambda: learner.replies)
    assert isinstance(learner.replies[0], TransferFailed)
    assert "chunks 0-10 of the state of step 0" in learner.replies[0].reason
    assert not any(isinstance(reply, RankPosition) for reply in learner.replies)
    job.write_checkpoint()
    start_heal(job, learner, transfer_id="t2", sources=job.holders[3:]).wait_for_step(job.value)


def test_learner_heals_from_another_learner(create_job):
    job = create_job(1)
    first, second = job.add_member(8), job.add_member(9)
    start_heal(job, second, sources=[first])
    wait_until(lambda: second.healer.get_progress().missing)
    start_heal(job, first)
    second.wait_for_step(job.value)
    assert second.healer.get_progress().missing == ""


def test_fetch_update_offers_the_chunks_that_it_has_obtained(create_job, monkeypatch):
    job = create_job(5)
    checksum = job.run_steps(1).update_checksums[0]
    healer, offered = job.add_member(5).healer, []
    catalog, add_update = healer._server.catalog, healer._server.add_update

    def record_and_add(update):
        offered.extend(len(copy.locations) for copy in catalog.find_copies(update.manifest))
        add_update(update)

    monkeypatch.setattr(healer._server, "add_update", record_and_add)
    sources = job.create_command().sources
    update = healer.fetch_update(checksum, JOB_ID, 1, sources, threading.Event(), None)
    assert offered == [update.manifest.chunk_count]


def test_fetch_update_reads_stripes_or_is_cancelled(create_job):
    job = create_job(5)
    checksum = job.run_steps(1).update_checksums[0]
    restart_all(job, ())
    sources, cancelled = job.create_command().sources, threading.Event()
    healer = job.holders[0].healer
    update = healer.fetch_update(checksum, JOB_ID, 1, sources, cancelled, None)
    expected = np.random.default_rng(1).random(job.gradient_size, np.float32)
    assert np.array_equal(update.gradients["bias"], expected)
    threading.Timer(0.05, cancelled.set).start()
    assert healer.fetch_update("0" * 32, JOB_ID, 1, sources, cancelled, None) is None


@pytest.mark.parametrize("seed", range(3))
def test_learners_converge_under_aborts_restarts_and_new_snapshots(create_job, seed):
    generator = np.random.default_rng(seed)
    job = create_job(4, row_count=16)
    job.write_checkpoint()
    learners = [job.add_member(group, rate_limit=5e6) for group in (8, 9)]
    for epoch in range(1, 31):
        for learner in learners:
            start_heal(job, learner, transfer_id=f"t{epoch}", epoch=epoch, sources=job.members)
        for _ in range(generator.integers(3)):
            job.run_steps(1)
            learners[generator.integers(2)].healer.follow_target(job.value)
        time.sleep(generator.random() / 50)
        for member in job.members:
            member.healer.abort_transfers([f"t{epoch}"])
            member.server.abort_transfers([f"t{epoch}"])
        if generator.random() < 0.2:
            job.write_checkpoint()
        if generator.random() < 0.2:
            learners[0].healer.stop_heal()
            learners[0].trainer.submit(learners[0].shard.ensure_saved).result()
    for learner in learners:
        start_heal(job, learner, transfer_id="last", epoch=31).wait_for_step(job.value)
        assert all(reply.checksum for reply in learner.replies)


def test_update_above_the_memory_budget_is_served_from_disk(create_job, monkeypatch):
    monkeypatch.setattr("epochfence.healing.catalog.MIN_RECENT_UPDATE_BYTES", 0)
    job = create_job(4)
    job.gradient_size *= 32
    job.write_checkpoint()
    value = job.run_steps(1)
    for holder in job.holders:
        assert holder.server.catalog.find_update(value.update_checksums[0]) is not None
        holder.server.catalog.release_updates()
        assert holder.server.catalog.find_update(value.update_checksums[0]) is None
    learner = job.add_member(9)
    learner.healer.start_heal(job.create_command())
    learner.wait_for_step(value)


@pytest.mark.parametrize(("is_job_running", "expected_steps"), [(True, [1]), (False, [])])
def test_learner_replays_to_a_checkpoint_at_the_head_only_in_a_running_job(
    create_job, is_job_running, expected_steps
):
    job = create_job(3)
    learner = job.add_member(9, seed=0)
    learner.shard.save_initial_state()
    job.run_steps(1)
    command = job.create_command(checkpoint=job.write_checkpoint())
    learner.healer.start_heal(replace(command, is_job_running=is_job_running))
    learner.wait_for_step(job.value)
    assert learner.applied_steps == expected_steps

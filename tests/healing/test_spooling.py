"""A learner obtains the updates that are saved during its replay before sources delete them."""

import threading

from healing.healing_cluster import apply_gradients, wait_until

from epochfence.healing import catalog, spool

BACKLOG_STEPS = 100
SOURCE_RETENTION_STEPS = 70


def test_updates_are_spooled_during_a_long_replay(create_job, monkeypatch):
    monkeypatch.setattr(spool, "MIN_MEMORY_BYTES", 0)
    monkeypatch.setattr(spool, "RESERVED_DISK_BYTES", 0)
    monkeypatch.setattr(spool, "FILE_BYTES", 1 << 20, raising=False)
    monkeypatch.setattr(catalog, "MIN_RECENT_UPDATE_BYTES", 0)
    job = create_job(1, row_count=8)
    job.write_checkpoint()
    job.run_steps(BACKLOG_STEPS)
    learner, resumed = job.add_member(9), threading.Event()

    def apply_after_resume(*arguments):
        resumed.wait()
        apply_gradients(*arguments)

    learner.apply_gradients = apply_after_resume
    learner.healer.start_heal(job.create_command())
    try:
        wait_until(lambda: learner.applied_steps)
        learner.healer.follow_target(job.run_steps(BACKLOG_STEPS))
        log_floor = job.value.step - SOURCE_RETENTION_STEPS
        expected_bytes = (log_floor + 2) * 4 * job.gradient_size
        wait_until(lambda: learner.healer.get_progress().update_bytes >= expected_bytes)
        job.holders[0].store.retain_objects([0], log_floor).result()
    finally:
        resumed.set()
    learner.wait_for_step(job.value)
    assert learner.applied_steps == list(range(1, 2 * BACKLOG_STEPS + 1))


def test_updates_after_a_held_target_are_spooled_but_not_replayed(create_job, monkeypatch):
    """The target is held for a warm-up, which may outlast the sources' retention."""
    monkeypatch.setattr(spool, "MIN_MEMORY_BYTES", 0)
    monkeypatch.setattr(spool, "RESERVED_DISK_BYTES", 0)
    monkeypatch.setattr(catalog, "MIN_RECENT_UPDATE_BYTES", 0)
    job = create_job(1, row_count=8)
    job.write_checkpoint()
    target, learner = job.run_steps(2), job.add_member(9)
    learner.healer.start_heal(job.create_command())
    learner.wait_for_step(target)
    learner.healer.spool_updates(job.run_steps(BACKLOG_STEPS))
    log_floor = job.value.step - SOURCE_RETENTION_STEPS
    wait_until(lambda: all(map(learner.healer._session._spool.has_step, range(3, log_floor + 1))))
    job.holders[0].store.retain_objects([0], log_floor).result()
    assert learner.applied_steps == [1, 2]
    learner.healer.follow_target(job.value)
    learner.wait_for_step(job.value)
    assert learner.applied_steps == list(range(1, job.value.step + 1))

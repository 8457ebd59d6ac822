"""A recurring state lets an earlier report admit a rank that has begun its next replay."""

import threading
from concurrent.futures import ThreadPoolExecutor, wait
from functools import partial
from types import SimpleNamespace
from unittest.mock import Mock

from msgspec.structs import replace

from epochfence.rank.executor import RankExecutor
from epochfence.rank.state_worker import StateWorker

TIMEOUT_SECONDS = 60


class ObservedLock:
    """Sets `is_contended` when a thread has to wait."""

    def __init__(self):
        self._lock, self.is_contended = threading.Lock(), threading.Event()

    def __enter__(self):
        if not self._lock.acquire(blocking=False):
            self.is_contended.set()
            self._lock.acquire()

    def __exit__(self, *_):
        self._lock.release()


def test_rank_that_replays_beyond_its_reported_state_enters_no_epoch(create_job):
    job = create_job(3)
    learner = job.add_member(9, seed=0)
    reported = job.run_steps(2, others=(learner,))
    job.run_steps(1)
    object.__setattr__(learner.healer._learner, "state_lock", lock := ObservedLock())
    is_replaying, may_finish = threading.Event(), threading.Event()
    apply_gradients = learner.apply_gradients

    def apply_when_permitted(*arguments):
        is_replaying.set()
        assert may_finish.wait(TIMEOUT_SECONDS)
        apply_gradients(*arguments)

    learner.apply_gradients = apply_when_permitted
    learner.healer.start_heal(job.create_command())
    assert is_replaying.wait(TIMEOUT_SECONDS)

    tasks, executor = [], Mock(_healer=learner.healer, _rank=0)
    worker = SimpleNamespace(_shard=learner.shard, _backend=Mock())
    executor._states.save_healed_state = partial(StateWorker.save_healed_state, worker)
    executor.threads.read_state = tasks.append
    # The stopped heal's own thread also waits for the lock, which must not end the replay.
    RankExecutor._enter_epoch(executor, Mock(value=replace(reported, step=4)))
    assert lock.is_contended.wait(TIMEOUT_SECONDS)
    lock.is_contended.clear()
    with ThreadPoolExecutor(1) as state_thread:
        futures = [state_thread.submit(task) for task in tasks]
        futures[-1].add_done_callback(lambda _: lock.is_contended.set())
        assert lock.is_contended.wait(TIMEOUT_SECONDS)
        may_finish.set()
        wait(futures)
    assert "admitted on step 4" in str(futures[-1].exception())

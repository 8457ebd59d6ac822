"""Checkpoints and deletions pause while a commit needs the disk."""

import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import closing
from unittest.mock import Mock

import numpy as np
import pytest

from epochfence.protocol.records import Stripe
from epochfence.rank.stripe_writer import MAX_PAUSE_SECONDS, StripeWriter
from epochfence.state.gradients import GradientBuffer
from epochfence.state.manifest import UpdateLink
from epochfence.state.shard import Shard
from epochfence.storage import DiskStore

TIMEOUT_SECONDS = 120
CLOSED_SECONDS = 3600
WHOLE_STRIPE = Stripe(0, 1)


@pytest.fixture
def store(tmp_path):
    with closing(DiskStore(tmp_path)) as opened:
        yield opened


@pytest.fixture
def executor(store):
    with ThreadPoolExecutor(1) as running:
        yield running
        store.background_gate.open_gate()


def create_pin(step):
    shard = Shard({"weights": np.full(100_000, step, np.float32)})
    shard.save_step(shard.compute_manifest(), step)
    return shard.pin_stripe(shard.position[1], WHOLE_STRIPE)


def test_closed_gate_pauses_checkpoints_and_deletions_but_not_updates(store, executor):
    store.write_checkpoint(create_pin(1), 1)
    (obsolete,) = store.list_stripe_files()
    store.background_gate.close_gate(CLOSED_SECONDS)
    futures = [
        executor.submit(store.write_checkpoint, create_pin(3), 3),
        store.retain_objects([2], 0),
    ]
    update = GradientBuffer({"weights": np.zeros(10, np.float32)}).create_update()
    update.seal_chunks(UpdateLink(4, "base", "", 1))
    store.write_update(update, WHOLE_STRIPE)
    assert not wait(futures, 0.1).done and obsolete.path.exists()

    store.background_gate.open_gate()
    for future in futures:
        future.result(TIMEOUT_SECONDS)
    assert not obsolete.path.exists()
    assert sorted(entry.step for entry in store.list_stripe_files() if entry.is_synced) == [3, 4]


def test_closing_the_store_does_not_wait_for_the_deadline(store, executor):
    store.write_checkpoint(create_pin(1), 1)
    store.background_gate.close_gate(CLOSED_SECONDS)
    deleted = store.retain_objects([2], 0)
    executor.submit(store.close).result(TIMEOUT_SECONDS)
    assert deleted.done()


def test_gate_opens_at_its_deadline(store, executor):
    closed_at = time.monotonic()
    store.background_gate.close_gate(0.05)
    opened = executor.submit(store.background_gate.wait_until_open)
    assert wait([opened], TIMEOUT_SECONDS).done and opened.exception() is None
    assert time.monotonic() >= closed_at + 0.05


@pytest.mark.parametrize(
    ("compute_seconds", "expected_seconds"), [(0.0, 0.0), (0.2, 0.1), (60.0, MAX_PAUSE_SECONDS)]
)
def test_one_computation_permits_one_bounded_pause(compute_seconds, expected_seconds):
    store = Mock(lost_step=None)
    writer = StripeWriter(0, Mock(position=(0, "")), store, Mock(), Mock())
    writer.record_computation(compute_seconds)
    for _ in range(2):
        writer.pause_background_writes()
    writer.close()
    calls = store.background_gate.close_gate.call_args_list
    assert [call.args for call in calls] == [(expected_seconds,), (0.0,)]

"""The time for which a chunk of an upload or export waits for a running all-reduce."""

import threading
from types import SimpleNamespace

import pytest

from epochfence.rank import stripe_uploader
from epochfence.rank.stripe_uploader import MAX_PAUSE_SECONDS, StripeUploader


@pytest.mark.parametrize(
    ("compute_seconds", "expected_seconds"), [(0.0, 0.0), (0.25, 0.25), (60.0, MAX_PAUSE_SECONDS)]
)
def test_pause_is_bounded_by_the_last_computation(monkeypatch, compute_seconds, expected_seconds):
    clock = SimpleNamespace(seconds=0.0, monotonic=lambda: clock.seconds)
    monkeypatch.setattr(stripe_uploader, "time", clock)

    class CancellationEvent(threading.Event):
        def wait(self, timeout=None):
            clock.seconds += timeout
            return False

    uploader = StripeUploader(0, None, lambda: True, print)
    uploader.record_computation(compute_seconds)
    uploader._wait_for_link(CancellationEvent())
    assert clock.seconds == pytest.approx(expected_seconds, abs=2 * stripe_uploader.POLL_SECONDS)

"""A program that waits for each commit has its update written during the apply."""

import time

import numpy as np
import pytest
from member.test_interface import GRADIENTS
from member.test_interface import start_service as start_service

from epochfence import Replica
from epochfence.rank.stripe_writer import StripeWriter


def wait_until(condition):
    deadline = time.monotonic() + 60
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.001)


@pytest.mark.parametrize("awaits_commit", [True, False])
def test_write_precedes_the_apply_only_after_a_wait_for_a_commit(monkeypatch, awaits_commit):
    first_events, write_update = {}, StripeWriter.write_update

    def write_while_blocked(*arguments):
        wait_until(lambda: trainer.is_blocked or not awaits_commit)
        return write_update(*arguments)

    def record_write(_writer, _update, link, _stripe):
        first_events.setdefault(link.step, "write")

    def record_apply(_state, _gradients, step_index):
        first_events.setdefault(step_index, "apply")

    monkeypatch.setattr(StripeWriter, "is_disk_slow", False)
    monkeypatch.setattr(StripeWriter, "write_update", write_while_blocked)
    monkeypatch.setattr(StripeWriter, "start_early_write", record_write)
    with Replica({"weights": np.zeros(4)}, record_apply) as replica:
        trainer = replica._executor.trainer
        for _ in replica.iter_steps(4):
            if awaits_commit:
                with replica.use_saved_state():
                    pass
            wait_until(lambda: trainer.is_base_saved(replica._unsubmitted))
            replica.submit_gradients(GRADIENTS)
    assert first_events[4] == ("write" if awaits_commit else "apply")

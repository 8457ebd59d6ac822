"""Frames that arrive after the abort of their operation."""

import threading
from contextlib import ExitStack, closing

import numpy as np
import pytest
from collective.cluster import Cluster, Round, wait_until
from collective.relay import Relay
from jobs.support import TIMEOUT_SECONDS

from epochfence.collective import CollectiveError, Topology, Tuning
from epochfence.collective.frames import Kind
from epochfence.collective.late_frames import LateFrames
from epochfence.collective.operands import OperandStore
from epochfence.collective.operation import Operation

SIZE, FRAME_BYTES = 280_000, 280_000
"""A frame has two encrypted records, so it can be partly received."""
FRAME_COUNT = 2
"""Of each kind, in each direction."""


class DelayedLink(ExitStack):
    """Two members. The frames from group 0 to group 1 pass up to a limit, and then wait."""

    def __init__(self, monkeypatch):
        super().__init__()
        tuning = Tuning(Topology.DIRECT, 1, FRAME_BYTES, min_resumable_bytes=1)
        self.cluster = self.enter_context(closing(Cluster(range(2), tuning)))
        self._relay = self.enter_context(closing(Relay(self.cluster.addresses[1])))
        self.cluster.addresses[1] = self._relay.address
        self.resumed = threading.Event()
        self.callback(self.resumed.set)
        self.headers, self.sent_count = [], 0
        complete_receive, complete_send = Operation.complete_receive, Operation.complete_send

        def record_receive(operation, header):
            complete_receive(operation, header)
            self.headers.append(header)

        def record_send(operation, peer):
            complete_send(operation, peer)
            self.sent_count += peer == 1

        monkeypatch.setattr(Operation, "complete_receive", record_receive)
        monkeypatch.setattr(Operation, "complete_send", record_send)
        self.cluster.set_epoch(1)
        self.cluster.start_round(Round(range(2), (SIZE,), seed=9), 0).check_results()

    def start_delayed_round(self, passed_bytes):
        """Return once group 0 has sent all operands and results of step 1."""
        remaining_bytes = passed_bytes

        def delay_bytes(data):
            nonlocal remaining_bytes
            self._relay.forward_upstream(data[:remaining_bytes])
            data, remaining_bytes = data[remaining_bytes:], max(0, remaining_bytes - len(data))
            if data:
                self.resumed.wait(TIMEOUT_SECONDS)
            return data

        self._relay.filters["upstream"], self.sent_count = delay_bytes, 0
        arrays = self.cluster.start_round(Round(range(2), (SIZE,)), 1)
        wait_until(lambda: self.sent_count == 2 + 2 * FRAME_COUNT)
        return arrays

    def count_operands(self, sender, attempt):
        expected = (Kind.CONTRIBUTION, sender, 1, attempt)
        return sum((h.kind, h.sender, h.step, h.attempt) == expected for h in self.headers[:])


@pytest.fixture
def link(monkeypatch):
    with DelayedLink(monkeypatch) as delayed:
        yield delayed


@pytest.mark.parametrize("is_partly_received", [False, True])
def test_repetition_reuses_the_operands_that_were_in_flight(link, is_partly_received):
    link.start_delayed_round(FRAME_BYTES - 1000 if is_partly_received else 600)
    (connection,) = next(iter(link.cluster.members[1]._lanes))._mesh.connections
    wait_until(lambda: bool(connection._payload_fill) == is_partly_received)
    arrays = link.cluster.start_round(Round(range(2), (SIZE,)), 1, attempt=1)
    link.resumed.set()
    arrays.check_results()
    assert not link.count_operands(0, attempt=0)
    assert not link.count_operands(0, attempt=1)


def test_late_operands_of_another_gradient_are_sent_again(link):
    link.start_delayed_round(600)
    arrays = link.cluster.start_round(Round(range(2), (SIZE,), seed=1), 1, attempt=1)
    link.resumed.set()
    arrays.check_results()
    assert link.count_operands(0, attempt=1) == FRAME_COUNT


def test_late_operand_with_a_wrong_checksum_is_sent_again(link, monkeypatch):
    add_frame = LateFrames.add_frame

    def corrupt_and_add(late, header, payload):
        payload[0] ^= header.block == 1
        add_frame(late, header, payload)

    monkeypatch.setattr(LateFrames, "add_frame", corrupt_and_add)
    link.start_delayed_round(600)
    arrays = link.cluster.start_round(Round(range(2), (SIZE,)), 1, attempt=1)
    link.resumed.set()
    arrays.check_results()
    assert link.count_operands(0, attempt=1) == 1


def test_late_results_do_not_enter_the_released_outputs(link):
    arrays, member = link.start_delayed_round(600), link.cluster.members[1]
    member.abort()
    link.resumed.set()
    wait_until(lambda: len(member.late_results) == FRAME_COUNT)
    for span, data in member.late_results:
        expected = arrays.expected[0][span.start : span.start + span.element_count]
        np.testing.assert_array_equal(data.view(np.float32), expected)
    assert np.isnan(arrays.outputs[1][0]).all()


def test_reuse_of_an_operand_that_differs_from_the_inventory_fails(link, monkeypatch):
    arrays = Round(range(2), (SIZE,))
    link.cluster.start_round(arrays, 1).check_results()
    get_checksum = OperandStore.get_checksum

    def get_and_change_checksum(store, key):
        checksum = get_checksum(store, key)
        if key[0] == 0:
            store.add_operand(key, np.zeros(key[3], np.uint8), checksum ^ 1)
        return checksum

    monkeypatch.setattr(OperandStore, "get_checksum", get_and_change_checksum)
    futures = link.cluster.start_round(arrays, 1, attempt=1).futures
    with pytest.raises(CollectiveError, match=f"unexpected frame of kind {Kind.REUSE}"):
        futures[1].result(TIMEOUT_SECONDS)

"""Operations that start without outputs, or reuse the operands of an interrupted one."""

import random
from collections import Counter
from concurrent.futures import FIRST_COMPLETED, wait
from contextlib import closing

import numpy as np
import pytest
from collective.cluster import Cluster, Round, create_segments, wait_until
from jobs.support import TIMEOUT_SECONDS

from epochfence.collective import CollectiveError, Topology, Tuning
from epochfence.collective.frames import Kind
from epochfence.collective.operands import OperandStore
from epochfence.collective.operation import Operation
from epochfence.collective.reduction import InputProgress
from epochfence.collective.send_queue import Payload, Priority, SendQueue
from epochfence.protocol.records import InheritedSlices

SIZE = 60_000
SHAPES = [(Topology.DIRECT, 5), (Topology.TWO_LEVEL, 9), (Topology.TWO_LEVEL, 11)]


def create_cluster(topology, group_count):
    tuning = Tuning(topology, 2, frame_bytes=4096, min_lane_bytes=2000, min_resumable_bytes=1)
    return closing(Cluster(range(group_count), tuning))


@pytest.fixture
def received_bytes(monkeypatch):
    """The payload bytes of all members, by kind."""
    headers, complete_receive = [], Operation.complete_receive

    def record_and_complete(operation, header):
        complete_receive(operation, header)
        headers.append(header)

    def count_bytes(attempt=None, epoch=None):
        counts = Counter()
        for header in headers[:]:
            if attempt in (None, header.attempt) and epoch in (None, header.epoch):
                counts[header.kind] += header.payload_bytes
        return counts

    monkeypatch.setattr(Operation, "complete_receive", record_and_complete)
    return count_bytes


def start_without_outputs(cluster, arrays, step, groups):
    for group in groups:
        segments = create_segments(arrays.inputs[group], arrays.outputs[group])
        early = [segment._replace(output=None) for segment in segments]
        member = cluster.members[group]
        arrays.futures[group] = member.start_reduce(step, 0, early, arrays.contributors, "layout")


def test_members_without_outputs_exchange_only_operands(received_bytes):
    with create_cluster(Topology.DIRECT, 4) as cluster:
        cluster.set_epoch(1)
        arrays = Round(range(4), (SIZE,))
        start_without_outputs(cluster, arrays, 1, range(3))
        cluster.start_round(arrays, 1, groups=[3])
        wait_until(lambda: received_bytes()[Kind.CONTRIBUTION] == 3 * 4 * SIZE)
        assert not wait(arrays.futures.values(), 0.2, FIRST_COMPLETED).done
        assert not received_bytes()[Kind.RESULT]
        for group in range(3):
            assert not cluster.members[group].finished_spans
            cluster.members[group].set_outputs(arrays.outputs[group])
        arrays.check_results()


def test_retry_of_a_step_follows_the_early_start_of_the_next():
    with create_cluster(Topology.DIRECT, 3) as cluster:
        cluster.set_epoch(1)
        cluster.start_round(Round(range(3), (SIZE,)), 1).check_results()
        start_without_outputs(cluster, Round(range(3), (SIZE,), seed=1), 2, range(2))
        cluster.start_round(Round(range(3), (SIZE,), seed=2), 1, attempt=1).check_results()


@pytest.mark.parametrize(("topology", "group_count"), SHAPES)
def test_retry_sends_only_the_changed_operands(topology, group_count, received_bytes):
    with create_cluster(topology, group_count) as cluster:
        cluster.set_epoch(1)
        cluster.start_round(Round(range(group_count), (SIZE,)), 1).check_results()
        arrays = Round(range(group_count), (SIZE,))
        arrays.inputs[1][0][[5, SIZE - 5]] += group_count
        arrays.expected[0] = np.mean([inputs[0] for inputs in arrays.inputs.values()], axis=0)
        cluster.start_round(arrays, 1, attempt=1).check_results()
    first, second = (received_bytes(attempt)[Kind.CONTRIBUTION] for attempt in (0, 1))
    assert 0 < second < first / 50


@pytest.mark.parametrize(("topology", "group_count"), SHAPES)
def test_survivors_scatter_little_more_than_the_lost_slice(topology, group_count, received_bytes):
    groups = range(group_count)
    survivors = [group for group in groups if group != 1]
    with create_cluster(topology, group_count) as cluster:
        cluster.set_epoch(1)
        first = cluster.start_round(Round(groups, (SIZE,)), 1)
        first.check_results()
        cluster.set_epoch(2, survivors, InheritedSlices(tuple(groups), last_step=1))
        arrays = Round(survivors, (SIZE,))
        arrays.inputs = {group: first.inputs[group] for group in survivors}
        arrays.expected[0] = np.mean([inputs[0] for inputs in arrays.inputs.values()], axis=0)
        cluster.start_round(arrays, 1).check_results()
        resent_bytes = received_bytes(epoch=2)[Kind.CONTRIBUTION]
        cluster.start_round(Round(survivors, (SIZE,), seed=1), 2).check_results()
    assert resent_bytes < received_bytes(epoch=1)[Kind.CONTRIBUTION] / 4


@pytest.mark.parametrize(("topology", "group_count"), SHAPES)
def test_admission_reuses_all_operands(topology, group_count, received_bytes):
    members = tuple(range(2, group_count))
    with create_cluster(topology, group_count) as cluster:
        cluster.set_epoch(1, members)
        cluster.start_round(Round(members, (SIZE,)), 1).check_results()
        cluster.set_epoch(2, inherited=InheritedSlices(members, last_step=1))
        cluster.start_round(Round(range(group_count), (SIZE,), members), 1).check_results()
    assert not received_bytes(epoch=2)[Kind.CONTRIBUTION]


def test_operands_do_not_wait_for_the_inventory_of_an_admitted_group(received_bytes):
    members = (0, 1, 2)
    with create_cluster(Topology.DIRECT, 4) as cluster:
        cluster.set_epoch(1, members)
        cluster.start_round(Round(members, (SIZE,)), 1).check_results()
        cluster.set_epoch(2, inherited=InheritedSlices(members, last_step=1))
        arrays = cluster.start_round(Round(range(4), (SIZE,), members, seed=1), 1, groups=members)
        wait_until(lambda: received_bytes(epoch=2)[Kind.CONTRIBUTION] == 2 * 4 * SIZE)
        cluster.start_round(arrays, 1, groups=[3]).check_results()


@pytest.mark.parametrize("seed", range(8))
def test_inherited_slices_of_any_survivors_give_the_mean(seed):
    generator = random.Random(seed)
    topology, group_count = list(Topology)[seed % 4], generator.randint(6, 12)
    groups = tuple(range(group_count))
    with create_cluster(topology, group_count) as cluster:
        survivors = list(groups)
        for epoch in range(1, 5):
            cluster.set_epoch(epoch, survivors, InheritedSlices(groups, last_step=1))
            contributors = generator.sample(survivors, generator.randint(1, len(survivors)))
            arrays = Round(survivors, (SIZE, generator.randrange(4)), contributors)
            cluster.start_round(arrays, 1).check_results()
            survivors = generator.sample(survivors, -(-len(survivors) * 2 // 3))


def test_kept_operand_that_changes_in_memory_fails_one_attempt(monkeypatch):
    stores, begin_operation = [], OperandStore.begin_operation
    monkeypatch.setattr(
        OperandStore, "begin_operation", lambda s, *a: stores.append(s) or begin_operation(s, *a)
    )
    with create_cluster(Topology.DIRECT, 3) as cluster:
        cluster.set_epoch(1)
        cluster.start_round(Round(range(3), (SIZE,)), 1).check_results()
        next(iter(stores[0]._operands.values())).data[0] ^= 1
        futures = cluster.start_round(Round(range(3), (SIZE,)), 1, attempt=1).futures
        (failed,) = wait(futures.values(), TIMEOUT_SECONDS, FIRST_COMPLETED).done
        assert isinstance(failed.exception(), CollectiveError)
        cluster.start_round(Round(range(3), (SIZE,)), 1, attempt=2).check_results()


def test_result_of_a_changed_input_is_not_recorded():
    with create_cluster(Topology.STAR, 2) as cluster:
        cluster.set_epoch(1)
        arrays = Round(range(2), (100,))
        arrays.progress[0] = InputProgress([(0, 0, 100)], is_corrupt=True)
        cluster.start_round(arrays, 1)
        assert isinstance(arrays.futures[0].exception(TIMEOUT_SECONDS), CollectiveError)
        assert not cluster.members[0].finished_spans


def test_further_copies_follow_those_for_an_admitted_peer():
    queue, sent_counts = SendQueue([1, 2], [], admitted_peers=[2]), Counter()
    for block in range(6):
        payload = Payload(Kind.RESULT, block, 0, memoryview(b"result"))
        for peer in (1, 2):
            queue.add_frame(peer, payload, Priority.FURTHER_COPY)

    def send_frames(peer):
        """The socket of `peer` accepts every frame, and the other one accepts none."""
        while queue.release_frames() or any(each == peer for each, _ in queue.outbox):
            for entry in [entry for entry in queue.outbox if entry[0] == peer]:
                queue.outbox.remove(entry)
                queue.complete_send(peer)
                sent_counts[peer] += 1

    send_frames(1)
    assert not sent_counts
    send_frames(2)
    send_frames(1)
    assert sent_counts == {1: 6, 2: 6}


def test_no_result_leaves_while_an_input_is_queued_for_any_peer():
    queue, data = SendQueue([1, 2], ()), memoryview(b"0")
    frames = [(2, Priority.FURTHER_COPY), (1, Priority.FIRST_COPY), *[(1, Priority.INPUT)] * 2]
    for peer, priority in frames:
        queue.add_frame(peer, Payload(Kind.RESULT, 0, priority, data), priority)
    sent = []
    while queue.release_frames():
        ((peer, payload),) = queue.outbox
        sent.append((peer, payload.start))
        queue.outbox.clear()
        queue.complete_send(peer)
    assert sent == frames[::-1]

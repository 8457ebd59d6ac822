"""On a paced link, further copies of the results wait for the frames that a repair needs."""

from contextlib import closing
from unittest.mock import Mock

import numpy as np
import pytest
from collective.cluster import Cluster, Round

from epochfence.collective import Topology, Tuning
from epochfence.collective.connection import PeerConnection
from epochfence.collective.frames import Header, Kind
from epochfence.collective.mesh import Mesh
from epochfence.collective.operands import OperandStore
from epochfence.collective.operation import Operation
from epochfence.collective.pacing import MAX_WINDOW_FACTOR, FlowLimits, ReceiveMeter
from epochfence.collective.reduction import Block, InputProgress, Reduction
from epochfence.collective.topology import get_plan
from epochfence.state.encodings import FLOAT64_ENCODING
from epochfence.state.memory import compute_checksum

GROUPS, PEERS, SLICE_LENGTH = tuple(range(5)), range(1, 5), 10
BLOCK_LENGTH = len(GROUPS) * SLICE_LENGTH


def start_operation(block_count, ready_count, *, is_paced=True):
    """Return the operation of group 0, once it has sent the inputs of `ready_count` blocks."""
    plan = get_plan(Topology.DIRECT, GROUPS, 0, frozenset(GROUPS), BLOCK_LENGTH, FLOAT64_ENCODING)
    blocks = [
        Block(plan, np.zeros(BLOCK_LENGTH), 0, index * BLOCK_LENGTH, BLOCK_LENGTH, index)
        for index in range(block_count)
    ]
    reduction = Reduction((1, 0, 1, 0), 0, len(GROUPS), 1, Mock(), block_count, is_resumable=True)
    reduction.outputs = [np.zeros(block_count * BLOCK_LENGTH)]
    inputs = InputProgress([(0, 0, ready_count * BLOCK_LENGTH)])
    operation = Operation(reduction, blocks, block_count, OperandStore(), inputs)
    operation.is_paced = is_paced
    for peer in PEERS:
        operation.complete_receive(Header(Kind.READY, 0, peer, 0, 1, 1, 0))
    while operation.outbox:
        complete_sends(operation)
    return operation


def complete_sends(operation):
    """Complete the frames that are in flight, and return their peers and window factors."""
    frames = [(peer, payload.window_factor) for peer, payload in operation.outbox]
    operation.outbox.clear()
    for peer, _ in frames:
        operation.complete_send(peer)
    return frames


def start_operand(operation, peer, block):
    data = memoryview(bytes(8 * SLICE_LENGTH))
    header = Header(Kind.CONTRIBUTION, 0, peer, 0, 1, 1, 0)._replace(
        block=block, payload_bytes=len(data), payload_checksum=compute_checksum(data)
    )
    operation.get_destination(header)[:] = data
    return header


def receive_operands(operation, block):
    for peer in PEERS:
        operation.complete_receive(start_operand(operation, peer, block))


def test_further_copies_wait_for_a_first_copy_in_flight():
    receive_operands(operation := start_operation(1, 1), 0)
    assert complete_sends(operation) == [(1, MAX_WINDOW_FACTOR)]
    assert complete_sends(operation) == [(2, 1), (3, 1), (4, 1)]


def test_further_copies_wait_for_a_partly_received_operand():
    operation = start_operation(2, 2)
    receive_operands(operation, 0)
    header = start_operand(operation, 3, 1)
    assert complete_sends(operation) == [(1, 2)]
    assert not operation.outbox
    operation.complete_receive(header)
    assert complete_sends(operation) == [(2, 1), (3, 1), (4, 1)]


@pytest.mark.parametrize(("block_count", "is_paced"), [(2, True), (1, False)])
def test_no_copy_waits_during_the_backward_pass_or_on_a_fast_link(block_count, is_paced):
    receive_operands(operation := start_operation(block_count, 1, is_paced=is_paced), 0)
    assert complete_sends(operation) == [(peer, 1) for peer in PEERS]


@pytest.mark.parametrize(("factor", "window_bytes"), [(1, 1000), (3, 3000), (255, 4000)])
def test_receiver_enlarges_its_window_for_one_frame(monkeypatch, factor, window_bytes):
    monkeypatch.setattr("epochfence.collective.connection.get_decryptor", lambda _: None)
    connection = PeerConnection(Mock())
    connection._limits = FlowLimits(1000, 100)
    for header in (Header(Kind.RESULT, *[0] * 6, window_factor=factor), None):
        connection.header = header
        connection._clamp_window()
    calls = connection.socket.setsockopt.call_args_list[-2:]
    assert [call.args[2] for call in calls] == [window_bytes, 1000]


@pytest.mark.parametrize(("topology", "count"), [(Topology.DIRECT, 5), (Topology.TWO_LEVEL, 9)])
def test_paced_operation_with_enlarged_frames_gives_the_mean(monkeypatch, topology, count):
    factors, flow_rate = set(), 1e6
    create_mesh, create_operation = Mesh.__init__, Operation.__init__
    complete_receive = Operation.complete_receive

    def create_limited_mesh(mesh, *arguments):
        create_mesh(mesh, *arguments)
        mesh.limit_flows(flow_rate)

    def create_paced_operation(operation, *arguments):
        create_operation(operation, *arguments)
        operation.is_paced = True

    def record_factor(operation, header):
        factors.add(header.window_factor)
        complete_receive(operation, header)

    monkeypatch.setattr(Mesh, "__init__", create_limited_mesh)
    monkeypatch.setattr(Operation, "__init__", create_paced_operation)
    monkeypatch.setattr(Operation, "complete_receive", record_factor)
    monkeypatch.setattr(ReceiveMeter, "get_rate", lambda _: flow_rate)
    with closing(Cluster(range(count), Tuning(topology, 1, min_resumable_bytes=1))) as cluster:
        cluster.set_epoch(1)
        cluster.start_round(Round(range(count), (700_000,)), 1).check_results()
    assert (max(factors) > 1) == (topology is Topology.DIRECT)

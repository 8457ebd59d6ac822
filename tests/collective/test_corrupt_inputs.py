"""An input that changes in memory reaches no group's result."""

from concurrent.futures import FIRST_EXCEPTION, wait
from contextlib import closing, suppress

import numpy as np
import pytest
from collective.cluster import Cluster
from jobs.support import TIMEOUT_SECONDS, wait_for_result

from epochfence.collective import CollectiveError, Topology, Tuning
from epochfence.collective.connection import MIN_UNHASHED_BYTES, PeerConnection
from epochfence.collective.frames import Kind, decode_header
from epochfence.collective.operation import Operation
from epochfence.collective.reduction import InputProgress, Segment
from epochfence.state.encodings import FLOAT64_ENCODING, Encoding
from epochfence.state.memory import ArrayChecksum
from epochfence.state.sparse_buffer import BITMAP_ENCODING

SIZE, RANGE_LENGTH = 3000, 1000


@pytest.mark.parametrize("topology", Topology)
@pytest.mark.parametrize(("corrupt_group", "index"), [(0, 0), (2, 1500), (4, SIZE - 1)])
def test_no_group_finishes_with_a_changed_input(topology, corrupt_group, index):
    groups, values = range(5), np.ones(SIZE)
    checksums = {
        (0, start, start + RANGE_LENGTH): [ArrayChecksum(values[start : start + RANGE_LENGTH])]
        for start in range(0, SIZE, RANGE_LENGTH)
    }
    progress = {corrupt_group: InputProgress(list(checksums), checksums=checksums)}
    values[index] = -1
    tuning = Tuning(topology, 2, frame_bytes=512, window_blocks=2, min_lane_bytes=2000)
    with closing(Cluster(groups, tuning)) as cluster:
        cluster.set_epoch(1)
        futures = []
        for group, member in cluster.members.items():
            inputs = values if group == corrupt_group else np.ones(SIZE)
            segments = [Segment(FLOAT64_ENCODING, inputs, np.empty(SIZE))]
            futures.append(
                member.start_reduce(1, 0, segments, frozenset(groups), "", progress.get(group))
            )
        with pytest.raises(CollectiveError, match="changed in memory"):
            futures[corrupt_group].result(TIMEOUT_SECONDS)
    assert all(future.cancelled() or future.exception(TIMEOUT_SECONDS) for future in futures)


@pytest.mark.parametrize("topology", [Topology.DIRECT, Topology.TWO_LEVEL])
@pytest.mark.parametrize("changed_index", [0, SIZE // 2, SIZE - 1])
def test_range_that_equals_a_read_is_verified_without_another_pass(
    monkeypatch, topology, changed_index
):
    groups, values, first = range(4), np.ones(SIZE), InputProgress([(0, 0, SIZE)])

    def start_reduce(step, progress):
        return [
            member.start_reduce(
                step,
                0,
                [Segment(FLOAT64_ENCODING, np.ones(SIZE) if group else values, np.empty(SIZE))],
                frozenset(groups),
                "",
                None if group else progress,
            )
            for group, member in cluster.members.items()
        ]

    with closing(Cluster(groups, Tuning(topology, 2, frame_bytes=2048))) as cluster:
        cluster.set_epoch(1)
        for future in start_reduce(1, first):
            future.result(TIMEOUT_SECONDS)
        checksums = {key: [ArrayChecksum(values[key[1] : key[2]])] for key in first.read_ranges}
        assert sum(stop - start for _, start, stop in checksums) == SIZE
        progress, verified_ranges = InputProgress([*checksums], checksums=checksums), []
        monkeypatch.setattr(progress, "verify_range", verified_ranges.append)
        for future in start_reduce(2, progress):
            future.result(TIMEOUT_SECONDS)
        assert not verified_ranges
        values[changed_index] = -1
        futures = start_reduce(3, progress := InputProgress([*checksums], checksums=checksums))
        with pytest.raises(CollectiveError, match="changed in memory"):
            futures[0].result(TIMEOUT_SECONDS)
    assert progress.is_corrupt
    assert all(future.cancelled() or future.exception(TIMEOUT_SECONDS) for future in futures)


def test_received_part_that_changes_while_it_waits_for_a_slower_group(monkeypatch):
    complete_receive, changed_headers = Operation.complete_receive, []

    def receive_and_corrupt(operation, header):
        destination = operation.get_destination(header)
        complete_receive(operation, header)
        if header.sender == 0 and not changed_headers:
            destination[6] ^= 4
            changed_headers.append(header)

    def start_reduce(group):
        segments = [Segment(FLOAT64_ENCODING, np.ones(SIZE), np.empty(SIZE))]
        return cluster.members[group].start_reduce(1, 0, segments, frozenset(range(3)), "", None)

    monkeypatch.setattr(Operation, "complete_receive", receive_and_corrupt)
    with closing(Cluster(range(3), Tuning(Topology.DIRECT))) as cluster:
        cluster.set_epoch(1)
        futures = [start_reduce(0), start_reduce(1)]
        wait_for_result(lambda: changed_headers, "the part of group 0")
        start_reduce(2)
        with pytest.raises(CollectiveError, match="changed in memory"):
            futures[1].result(TIMEOUT_SECONDS)


def reduce_with_a_changed_frame(monkeypatch, topology, encoding, kind):
    """Change the first large frame of `kind` after its hash, and before its encryption.

    Return the errors, and the number of groups whose outputs differ from their checksums.
    """
    start_frame, unused_faults = PeerConnection.start_frame, [kind]

    def start_changed_frame(connection, header, payload, window_factor):
        if decode_header(memoryview(header)).kind == kind and len(payload) >= MIN_UNHASHED_BYTES:
            with suppress(IndexError):
                unused_faults.pop()
                payload = memoryview(bytes([payload[0] ^ 1]) + payload[1:])
        start_frame(connection, header, payload, window_factor)

    monkeypatch.setattr(PeerConnection, "start_frame", start_changed_frame)
    groups, length = range(4), 4 * MIN_UNHASHED_BYTES // encoding.output_dtype.itemsize
    outputs = [np.empty(length, encoding.output_dtype) for _ in groups]
    with closing(Cluster(groups, Tuning(topology, 1))) as cluster:
        cluster.set_epoch(1)
        futures = [
            member.start_reduce(
                1, 0, [Segment(encoding, np.ones_like(output), output)], frozenset(groups), ""
            )
            for member, output in zip(cluster.members.values(), outputs, strict=True)
        ]
        done, pending = wait(futures, TIMEOUT_SECONDS, FIRST_EXCEPTION)
        errors = " ".join(str(future.exception() or "") for future in done).strip()
        assert not unused_faults and (errors or not pending)
        return errors, sum(
            not all(span.is_intact([output]) for span in member.finished_spans)
            for member, output in zip(cluster.members.values(), outputs, strict=True)
        )


FLOAT32_ENCODING = Encoding(*[np.dtype(np.float32)] * 3)


@pytest.mark.parametrize(
    ("encryption", "topology", "encoding", "kind", "expected_error"),
    [
        ("on", Topology.DIRECT, FLOAT32_ENCODING, Kind.CONTRIBUTION, "changed in memory"),
        ("on", Topology.TWO_LEVEL, FLOAT32_ENCODING, Kind.CONTRIBUTION, "changed in memory"),
        ("on", Topology.TWO_LEVEL, FLOAT32_ENCODING, Kind.RESULT, "incorrect checksum"),
        ("on", Topology.DIRECT, BITMAP_ENCODING, Kind.RESULT, "incorrect checksum"),
        ("off", Topology.DIRECT, FLOAT32_ENCODING, Kind.CONTRIBUTION, "incorrect checksum"),
        ("off", Topology.DIRECT, FLOAT32_ENCODING, Kind.RESULT, "incorrect checksum"),
    ],
)
def test_changed_large_frame_fails_the_operation(
    monkeypatch, encryption, topology, encoding, kind, expected_error
):
    monkeypatch.setenv("EPOCHFENCE_ENCRYPTION", encryption)
    errors, _ = reduce_with_a_changed_frame(monkeypatch, topology, encoding, kind)
    assert expected_error in errors


def test_changed_large_result_that_is_not_forwarded_fails_the_seal_of_its_receiver(monkeypatch):
    arguments = (Topology.DIRECT, FLOAT32_ENCODING, Kind.RESULT)
    assert reduce_with_a_changed_frame(monkeypatch, *arguments) == ("", 1)

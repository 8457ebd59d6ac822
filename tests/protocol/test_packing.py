"""The wire forms of proposals, directories and reports."""

import random
import zlib

import pytest
from msgspec.structs import replace

from epochfence.errors import ProtocolError
from epochfence.protocol.planning import plan_schedule
from epochfence.protocol.records import (
    Acknowledgement,
    Address,
    CommitRecord,
    EpochRecord,
    HardState,
    JobRecord,
    ProgressRecord,
    Schedule,
    Snapshot,
    StepValue,
    Term,
    order_holders,
)
from epochfence.protocol.schedule import MAX_BATCH_COUNT
from epochfence.protocol.service_messages import (
    Acknowledge,
    Directive,
    PackedProposal,
    Propose,
    Report,
    Vote,
)
from epochfence.transport import packing
from epochfence.transport.framing import FrameParser, encode_frame, encode_payload
from epochfence.transport.packing import (
    FromServiceWire,
    PackedDirective,
    ToServiceWire,
    pack_for_leader,
    pack_for_service,
    pack_proposal,
    unpack_acknowledgement,
    unpack_message,
    unpack_proposal,
    unpack_report,
)


def create_records(group_count, next_index):
    """Return an epoch of all groups, one without group 1, and one that admits it again."""
    job = JobRecord("job", group_count, 1, ("layout",))
    schedule, records = Schedule(next_index=next_index), []
    for number, absent, admitted in [(1, (), ()), (2, (1,), ()), (3, (), (1,))]:
        groups = tuple(group for group in range(group_count) if group not in absent)
        schedule = plan_schedule(schedule, number, groups, lookahead=4, admitted=admitted)
        records.append(
            EpochRecord(job, number, Term(), groups, order_holders(groups), schedule, "cause")
        )
    return records


@pytest.mark.parametrize("next_index", [0, MAX_BATCH_COUNT - 1])
@pytest.mark.parametrize("group_count", [2, 256, 2048])
def test_proposal_is_small_and_restored_exactly(group_count, next_index):
    records = create_records(group_count, next_index)
    for record in records:
        assert len(encode_frame(pack_proposal(Propose(record)))) < 1000
        message = Propose(record, records[0])
        assert encode_frame(unpack_proposal(pack_proposal(message))) == encode_frame(message)


@pytest.mark.parametrize("data", [b"", b"not zlib", zlib.compress(b"\x01")])
def test_invalid_data_is_a_protocol_error(data):
    with pytest.raises(ProtocolError, match="packed proposal is invalid"):
        unpack_proposal(PackedProposal(data))


def send_and_receive(message, wire_type):
    (received,) = FrameParser(wire_type).parse_messages(encode_frame(message))
    return received


def test_directory_takes_under_four_bytes_per_rank():
    ports = iter(random.Random(0).choices(range(32768, 61000), k=256 * 64))
    directory = {
        group: tuple(Address(f"10.0.{group}.{rank // 8}", next(ports)) for rank in range(64))
        for group in range(256)
    }
    directive = Directive(3, 1, None, is_held=True, addresses=directory)
    packed = send_and_receive(pack_for_leader(directive), FromServiceWire)
    assert unpack_message(packed) == directive
    assert len(encode_frame(packed)) < 4 * 256 * 64


@pytest.mark.parametrize("rank_count", [1, 256])
def test_commit_is_decoded_only_if_it_is_unknown(rank_count, monkeypatch):
    monkeypatch.setattr(packing, "_values", packing._RecordCodec(StepValue))
    value = StepValue(4, ("a",) * 256, ("u",) * 256)
    commit = CommitRecord(value, 3, 1, Snapshot(2, ("c",) * 256))
    directive = Directive(3, 1, commit, addresses={0: (Address("host", 1),) * rank_count})
    packed = send_and_receive(pack_for_leader(directive), FromServiceWire)
    assert unpack_message(packed).commit.value is value
    monkeypatch.setattr(packing, "_values", packing._RecordCodec(StepValue))
    monkeypatch.setattr(packing, "_snapshots", packing._RecordCodec(Snapshot))
    assert unpack_message(packed) == directive
    with pytest.raises(ProtocolError, match="packed checksums are invalid"):
        unpack_message(replace(packed, commit_records=(b"\x01", b"\x01")))


@pytest.mark.parametrize("columns", [({0: 2}, ["host"], [1]), ({0: -1, 1: 2}, ["host"], [1]), 7])
def test_invalid_directory_is_a_protocol_error(columns):
    packed = PackedDirective(Directive(1, 0, None), zlib.compress(encode_payload(columns)))
    with pytest.raises(ProtocolError, match="packed directive is invalid"):
        unpack_message(packed)


@pytest.mark.parametrize("is_vote", [False, True])
def test_equal_records_of_reports_are_decoded_once(is_vote):
    epoch, proposal, _ = create_records(64, 0)
    membership = HardState(Term(2, 1), epoch, (proposal,), has_participated=True)
    report = Report(membership, ProgressRecord(), 1, "job", (), ("layout",), 0, {}, 9)
    message = Vote(report, is_blocked=True) if is_vote else report
    first, second = (
        unpack_report(send_and_receive(pack_for_service(message), ToServiceWire)) for _ in range(2)
    )
    assert first == second == message
    first, second = (first.report, second.report) if is_vote else (first, second)
    assert first.membership.epoch is second.membership.epoch


def test_equal_values_of_acknowledgements_are_decoded_once():
    def create_message(checksum, batch_index):
        value = StepValue(4, ("a",) * 63 + (checksum,), ("u",) * 64)
        return Acknowledge(Acknowledgement(value, 2, 1, batch_index), update_bytes=9)

    sent = [create_message("a", 0), create_message("a", 1), create_message("b", 2)]
    packed = (send_and_receive(pack_for_service(message), ToServiceWire) for message in sent)
    received = list(map(unpack_acknowledgement, packed))
    assert received == sent
    assert received[0].acknowledgement.value is received[1].acknowledgement.value

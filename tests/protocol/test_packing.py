"""The wire form of a proposal."""

import zlib

import pytest

from epochfence.errors import ProtocolError
from epochfence.protocol.planning import plan_schedule
from epochfence.protocol.records import EpochRecord, JobRecord, Schedule, Term, order_holders
from epochfence.protocol.schedule import MAX_BATCH_COUNT
from epochfence.protocol.service_messages import PackedProposal, Propose
from epochfence.transport.framing import encode_frame
from epochfence.transport.packing import pack_proposal, unpack_proposal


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

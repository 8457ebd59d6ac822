"""A job beyond the limits is refused at once, and the messages of the largest one fit a frame."""

import pytest

from epochfence.errors import ConfigurationError
from epochfence.protocol import limits
from epochfence.protocol.records import Address, Snapshot, TransferRecord
from epochfence.protocol.service_messages import Hello, Refusal
from epochfence.quorum.effects import Send
from epochfence.quorum.machine import QuorumMachine
from epochfence.quorum.settings import QuorumSettings
from epochfence.quorum.status import create_status
from epochfence.transport.framing import MAX_FRAME_BYTES, encode_frame


def test_too_many_groups_are_refused():
    with pytest.raises(ConfigurationError, match=r"groups=4097 is outside 1\.\.4096"):
        QuorumSettings(4097, 1)


@pytest.mark.parametrize(("group_size", "is_refused"), [(4096, False), (4097, True)])
def test_first_hello_of_too_many_members_is_refused(group_size, is_refused):
    machine = QuorumMachine(QuorumSettings(64, 33), [], 1, 0.0)
    machine.handle_message(0, Hello(0, 0, group_size, 1, Address("host", 1)), 0.0)
    (answer,) = (effect.message for effect in machine.take_effects() if type(effect) is Send)
    assert isinstance(answer, Refusal) == is_refused
    assert not is_refused or "make 262208 members, but a job has at most 262144" in answer.reason


@pytest.mark.parametrize(
    ("group_size", "expected_name"),
    [(8, "t0700"), (64, "t0699 to t0700"), (8192, "t0500 to t0749")],
)
def test_merged_digests_name_the_range_with_the_changed_tensor(group_size, expected_name):
    digests = {f"t{index:04}": "a" for index in range(1000)}
    first = limits.merge_tensor_digests(digests, group_size)
    second = limits.merge_tensor_digests(digests | {"t0700": "b"}, group_size)
    assert len(first) * group_size <= limits.MAX_TENSOR_DIGEST_COUNT
    assert [name for name in first if first[name] != second[name]] == [expected_name]


def test_status_with_a_transfer_per_group_fits_a_frame():
    state = QuorumMachine(QuorumSettings(limits.MAX_JOB_GROUP_COUNT, 1), [], 1, 0.0).state
    sources = tuple(range(len(state.groups)))
    for group in state.groups:
        group.heal.transfer = TransferRecord("id", 1, group.id, Snapshot(0, ()), sources)
    assert len(encode_frame(create_status(state))) < MAX_FRAME_BYTES / 4

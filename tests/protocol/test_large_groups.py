"""A leader's work and traffic per rank do not grow with the size of its group."""

import typing

import pytest
from msgspec.structs import replace
from scenarios.scripted_job import create_epoch

from epochfence.group.machine import GroupMachine
from epochfence.group.ranks import RankTable
from epochfence.group.session import LeaderIdentity
from epochfence.protocol import rank_messages as ranks
from epochfence.protocol.own_checksums import (
    CHECKSUM_FIELDS,
    expand_own_checksums,
    select_own_checksums,
)
from epochfence.protocol.records import Address, HardState, ProgressRecord, StepValue
from epochfence.protocol.service_messages import Heartbeat, Welcome
from epochfence.transport.framing import encode_frame

GROUP_SIZE = 1024


def test_commit_has_only_the_checksums_of_its_receiver():
    checksums = tuple(f"{rank:032x}" for rank in range(GROUP_SIZE))
    sent = select_own_checksums(ranks.CommitStep(StepValue(7, checksums, checksums[::-1]), 1), 1000)
    assert len(encode_frame(sent)) < 200
    value = expand_own_checksums(sent, 1000).value
    assert (value.checksums[1000], value.update_checksums[1000]) == (checksums[1000], checksums[23])


@pytest.mark.parametrize("command_type", typing.get_args(ranks.RankCommand))
def test_every_field_with_checksums_is_listed(command_type):
    hints = typing.get_type_hints(command_type).items()
    names = [name for name, hint in hints if "StepValue" in str(hint) or "Snapshot" in str(hint)]
    assert names == list(CHECKSUM_FIELDS.get(command_type, ()))


def test_series_of_joins_scans_the_ranks_once(monkeypatch):
    scans, get_ranks = [], RankTable.get_ranks
    monkeypatch.setattr(RankTable, "get_ranks", lambda self: scans.append(1) or get_ranks(self))
    address = Address("127.0.0.1", 1)
    identity = LeaderIdentity(0, GROUP_SIZE, 1, address, {})
    machine = GroupMachine(identity, HardState(), ProgressRecord(), 0.0)
    description = ranks.RankDescription(None, "layout", 1, 5, False)
    for rank in range(GROUP_SIZE):
        join = ranks.Join(0, rank, GROUP_SIZE, rank + 1, address, description)
        assert machine.handle_join(join, 0.0) is None
        machine.handle_rank_message(rank, ranks.SetFinalStep(9), 0.0)
    machine.take_effects()
    assert (len(machine.context.joined_ranks), machine.context.final_step) == (GROUP_SIZE, 9)
    assert len(scans) < 10


@pytest.mark.parametrize(("group_count", "expected_count"), [(512, 20), (2048, 4)])
def test_recovering_service_of_a_large_job_gets_fewer_heartbeats(group_count, expected_count):
    epoch, address = create_epoch(), Address("127.0.0.1", 1)
    epoch = replace(epoch, job=replace(epoch.job, group_count=group_count))
    identity = LeaderIdentity(0, 1, 1, address)
    machine = GroupMachine(identity, HardState(epoch=epoch), ProgressRecord(), 0.0)
    description = ranks.RankDescription(None, "layout", 1, 5, False)
    machine.handle_join(ranks.Join(0, 0, 1, 1, address, description), 0.0)
    machine.handle_service_message(1, Welcome(epoch.term, None, 1.0), 0.0)
    for index in range(20):
        machine.handle_rank_message(0, ranks.RankHeartbeat(True), index / 10)
        machine.advance(index / 10)
    sent = [getattr(effect, "message", None) for effect in machine.take_effects()]
    assert sum(isinstance(message, Heartbeat) for message in sent) == expected_count

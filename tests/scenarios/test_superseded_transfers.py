"""A service that another has superseded logs the end of the transfers that it had opened."""

import pytest
from msgspec.structs import replace
from scenarios.scripted_job import COMMIT
from scenarios.test_job_settings import ADDRESS, SETTINGS, record_epoch

from epochfence.cli.job_options import create_quorum_settings
from epochfence.protocol.discovery import GetServiceInfo, ServiceInfo
from epochfence.protocol.records import Term, TransferRecord
from epochfence.quorum.effects import Append, Send
from epochfence.quorum.service import ServiceMachine, StandbySettings


def create_service(standby=None):
    """Return a service whose log has an open and a completed transfer, and the open one."""
    epoch = record_epoch()
    transfer = TransferRecord("1-0000-1", epoch.number, 0, COMMIT.value.snapshot, (1,))
    other = replace(transfer, transfer_id="1-0000-2", group=2)
    log = [epoch, COMMIT, transfer, other, replace(other, state="completed")]
    service = ServiceMachine(create_quorum_settings(5, SETTINGS), log, 2, 0.0, standby)
    for index in range(50):
        service.advance(index / 10)
    service.take_effects()
    return service, transfer


def answer_query(service, epoch_number):
    """Return the transfer records that follow from the answer of a working service."""
    info = ServiceInfo(Term(9, 9), None, True, True, (), {}, epoch_number=epoch_number)
    service.handle_peer_answer(ADDRESS, info, 5.0)
    records = [effect.record for effect in service.take_effects() if isinstance(effect, Append)]
    return [record for record in records if isinstance(record, TransferRecord)]


@pytest.mark.parametrize("standby", [None, StandbySettings(ADDRESS)])
def test_transfer_is_aborted_once_another_service_has_a_later_epoch(standby):
    service, transfer = create_service(standby)
    assert answer_query(service, transfer.epoch) == []  # That service may continue the transfer.
    assert service.state is None
    reason = f"another service has started epoch {transfer.epoch + 1}"
    aborted = replace(transfer, state="aborted", reason=reason)
    assert answer_query(service, transfer.epoch + 1) == [aborted]
    assert answer_query(service, transfer.epoch + 2) == []


def test_answer_to_a_query_has_the_epoch():
    service, transfer = create_service()
    service.handle_message(7, GetServiceInfo(), 5.0)
    (answer,) = (effect.message for effect in service.take_effects() if isinstance(effect, Send))
    assert answer.epoch_number == transfer.epoch

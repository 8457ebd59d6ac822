"""A standby does not take over with disks that lack a step of another service's log."""

import pytest
from msgspec.structs import replace
from scenarios.scripted_job import COMMIT, create_report, create_value
from scenarios.test_job_settings import ADDRESS, SETTINGS, create_standby, record_epoch

from epochfence.cli.job_options import create_quorum_settings
from epochfence.protocol import service_messages as messages
from epochfence.protocol.discovery import ServiceInfo
from epochfence.protocol.records import Acknowledgement, CommitRecord, Term
from epochfence.quorum.service import ServiceMachine, StandbySettings

TICK_TIMES = [index / 10 for index in range(100)]


def run_election(epoch, saved_step, reports, peer_role="stalled"):
    """Return a standby that has got `reports` as votes, beside a peer with `saved_step`."""
    log = [epoch, CommitRecord(create_value(saved_step), epoch.number, 0, COMMIT.checkpoint)]
    peer_settings = StandbySettings(ADDRESS) if peer_role.endswith("standby") else None
    peer = ServiceMachine(create_quorum_settings(5, SETTINGS), log, 2, 0.0, peer_settings)
    for now in TICK_TIMES[: 1 if peer_role == "starting" else None]:
        peer.advance(now)
    if peer_role == "superseded-standby":
        recovered = ServiceInfo(Term(9, 9), epoch.job.job_id, True, True, (), {})
        peer.handle_peer_answer(ADDRESS, recovered, now)
    elif peer_role == "empty-service-standby":
        empty_service = ServiceMachine(create_quorum_settings(5, SETTINGS), [], 9, now, None)
        peer.handle_peer_answer(ADDRESS, empty_service.create_info(), now)
    standby = create_standby()
    standby.handle_peer_answer(ADDRESS, peer.create_info(), 0.0)
    for now in TICK_TIMES:
        for group, report in enumerate(reports):
            standby.handle_message(group, messages.Hello(group, 0, 1, group, ADDRESS), now)
            standby.handle_message(group, messages.Vote(report), now)
        standby.advance(now)
        if standby.state:
            break
    return standby


@pytest.mark.parametrize("peer_role", ["stalled", "starting", "standby", "empty-service-standby"])
@pytest.mark.parametrize("missing_step_count", [0, 1, 50])
def test_standby_takes_over_only_with_the_steps_of_its_peer(missing_step_count, peer_role):
    epoch, saved_step = record_epoch(), COMMIT.value.step + missing_step_count
    standby = run_election(epoch, saved_step, [create_report(epoch, attempt=0)] * 5, peer_role)
    assert (standby.state is None) == (missing_step_count > 0)
    if missing_step_count:
        reason = standby.get_status().stall_reason
        assert f"saved step {saved_step}" in reason
        assert "--take-over`, which computes the missing steps again" in reason
        standby.handle_message(9, messages.Recover(take_over=True), TICK_TIMES[-1])
        assert standby.state is not None


def test_acknowledgement_of_an_abandoned_history_replaces_no_saved_step():
    parent = record_epoch()
    epoch = replace(parent, number=parent.number + 1, job=replace(parent.job, generation=1))
    acknowledgement = Acknowledgement(create_value(200), parent.number, 0, batch_index=0)
    reports = [create_report(parent, acknowledgement=acknowledgement)]
    reports += [create_report(epoch, replace(COMMIT, epoch=epoch.number), attempt=0)] * 4
    assert run_election(epoch, COMMIT.value.step, reports).state is not None
    assert run_election(epoch, 50, reports).state is None


def test_log_that_a_restored_job_has_abandoned_prevents_no_takeover():
    epoch = record_epoch()
    reports = [create_report(epoch, attempt=0)] * 5
    assert run_election(epoch, 50, reports, "superseded-standby").state is not None

"""The disk of an incomplete group reports and syncs proposals, but joins no epoch."""

import pytest
from jobs.known_issues import check_promise, parametrize_trigger
from msgspec.structs import replace

from epochfence.group.context import CloseSession, Persist, SendToService
from epochfence.group.session import LeaderIdentity
from epochfence.group.voter import VoterMachine
from epochfence.protocol.pool import Cordon
from epochfence.protocol.records import Address, Term
from epochfence.protocol.service_messages import ProposalSynced, Propose, Welcome
from epochfence.quorum.settings import QuorumSettings
from epochfence.testing.simulator.pool import launcher
from epochfence.testing.simulator.pool.job import PoolJob
from epochfence.testing.simulator.pool.runner import (
    cut_power,
    start_everything,
    wait_for_groups,
    wait_until,
)
from epochfence.testing.simulator.world import World


def create_stopped_job(service_count=1):
    """Return a job of three groups of two machines after a power loss."""
    job = PoolJob(World(0, None), QuorumSettings(3, 2), 2, service_count)
    for _ in range(6):
        job.add_machine()
    start_everything(job, 1.0)
    wait_for_groups(job, 3)
    cut_power(job)
    return job


def list_machines_except(job, position):
    return [machine for machine in job.machines if machine.record.position != position]


@pytest.mark.parametrize("has_voters", [True, False])
def test_bare_majority_resumes_only_with_the_vote_of_the_incomplete_group(monkeypatch, has_voters):
    job = create_stopped_job()
    if not has_voters:
        monkeypatch.setattr(launcher, "has_vote", lambda *_: False)
    saved_step = job.invariants.saved_step
    start_everything(job, 1.0, list_machines_except(job, 5))
    job.world.run_until(job.world.now + 60)
    assert (job.invariants.saved_step > saved_step + 1) == has_voters
    assert job.invariants.last_epoch.groups == ((0, 1) if has_voters else (0, 1, 2))


def test_standby_takes_over_with_a_voter_whose_group_then_returns():
    job = create_stopped_job(service_count=2)
    job.start_service(1)
    for machine in list_machines_except(job, 5):
        job.boot_machine(machine)
    job.world.run_until(job.world.now + 20)
    assert job.invariants.last_epoch.groups == (0, 1)
    start_everything(job, 1.0)
    wait_for_groups(job, 3)
    assert not job.get_active_service().machine.state.voters.list_connections()


@pytest.mark.parametrize("is_log_lost", [False, True])
@pytest.mark.parametrize("spare_count", [0, 1])
def test_cordoned_disk_votes_after_a_power_loss(spare_count, is_log_lost):
    job = create_stopped_job()
    (cordoned,) = (machine for machine in job.machines if machine.record.position == 4)
    cordoned.record = replace(cordoned.record, position=None, cordon=Cordon("operator", "a fan"))
    for _ in range(spare_count):
        job.add_machine()
    if is_log_lost:
        job.service_disks[0].clear()
    saved_step = job.invariants.saved_step
    start_everything(job, 1.0)
    wait_until(job, lambda: job.invariants.saved_step > saved_step + 1, 60, "saved steps")
    wait_for_groups(job, 2 + spare_count)
    assert cordoned.record.cordon and cordoned.record.position is None


@parametrize_trigger("is_cordoned", False, True, "an empty leader displaces its group's voter")
def test_left_disk_votes_beside_a_replacement_that_was_in_no_epoch(is_cordoned):
    job = create_stopped_job()
    (previous,) = (machine for machine in job.machines if machine.record.position == 4)
    cordon = Cordon("operator", "a fan") if is_cordoned else None
    previous.record = replace(previous.record, position=None, cordon=cordon)
    replacement = job.add_machine()
    replacement.record = replace(replacement.record, position=4, job_id=previous.record.job_id)
    job.service_disks[0].clear()
    saved_step = job.invariants.saved_step
    start_everything(job, 1.0)
    job.world.run_until(job.world.now + 60)
    check_promise(job.invariants.saved_step > saved_step + 1)


def test_replaced_disk_of_a_cordoned_machine_does_not_vote():
    job = create_stopped_job()
    (cordoned,) = (machine for machine in job.machines if machine.record.position == 4)
    cordoned.record = replace(cordoned.record, position=None, cordon=Cordon("operator", "a fan"))
    job.add_machine()
    start_everything(job, 1.0)
    wait_for_groups(job, 3)
    for position in (2, 4):
        job.power_off_machine(next(m for m in job.machines if m.record.position == position))
    job.world.run_until(job.world.now + 30)
    assert not job.get_active_service().machine.state.voters.list_connections()


@pytest.fixture(scope="module")
def disk():
    return create_stopped_job().disks[0][0]


def create_voter(disk):
    return VoterMachine(LeaderIdentity(0, 2, 1, Address("", 0)), disk.membership, disk.progress)


def test_voter_syncs_a_term_and_a_proposal_before_it_answers(disk):
    voter, term = create_voter(disk), Term(disk.membership.term.counter + 1, 7)
    write, answer = voter.handle_message(1, Welcome(term, None, 1.0), 0.0)
    assert write == Persist(answer.message.membership) and write.memory.term == term
    epoch = disk.membership.epoch
    proposal = replace(epoch, term=term, number=epoch.number + 1)
    write, answer = voter.handle_message(1, Propose(proposal, epoch), 0.0)
    assert write.memory.proposals[-1] == proposal
    assert answer == SendToService(1, ProposalSynced(proposal.number))


def test_voter_rejects_a_service_below_its_promised_term(disk):
    voter, epoch = create_voter(disk), disk.membership.epoch
    lower, higher = (Term(disk.membership.term.counter + increment, 7) for increment in (1, 2))
    voter.handle_message(1, Welcome(lower, None, 1.0), 0.0)
    assert CloseSession(1) in voter.handle_message(2, Welcome(higher, None, 1.0), 0.0)
    proposal = replace(epoch, term=lower, number=epoch.number + 1)
    assert voter.handle_message(1, Propose(proposal, epoch), 0.0) == [CloseSession(1)]
    assert voter.handle_message(3, Welcome(lower, None, 1.0), 0.0) == [CloseSession(3)]

"""The index as a witness: it excludes a second service where the reachable disks cannot.

Steps and ordinary epoch changes never wait for it. A service that has raised the index's term may
start an epoch without a quorum of the old disks, by writing that epoch to the index. Every later
recovery raises the term too, and so reads that epoch, unless no such epoch can exist.
"""

from collections.abc import Sequence, Set

from msgspec.structs import replace

from epochfence.protocol.records import EpochRecord, JobRecord
from epochfence.quorum.epochs.quorums import (
    FORCE_COMMAND,
    find_missing_confirmation,
    find_participants,
    get_predecessors,
)
from epochfence.quorum.state import JobState
from epochfence.quorum.state.epoch_change import Proposal
from epochfence.quorum.store import index as store_index


def find_witnessed_epoch(state: JobState, job_id: str) -> EpochRecord | None:
    """Return the epoch in the index. It counts as started, even if no group has entered it."""
    index = state.store.view.index
    return index.epoch if index and index.job_id == job_id else None


def _has_all_members(state: JobState, epoch: EpochRecord, groups: Set[int]) -> bool:
    """Return whether each member still runs in `epoch`, so that it has no successor and no seal."""
    if not groups >= set(epoch.groups):
        return False
    return all(
        report.membership.epoch is not None
        and report.membership.epoch.order == epoch.order
        and report.attempt is not None
        and report.has_current_disk
        and not report.may_be_sealed
        for report in map(state.recovery.reports.__getitem__, epoch.groups)
    )


def _find_missing_index(state: JobState, job: JobRecord) -> str | None:
    view = state.store.view
    if not view.is_known:
        return store_index.describe_request(state)
    if not store_index.is_witness_of(state, job):
        return f"waiting for the store {view.url}, which lacks the index that was the job's witness"
    return None


def claim_index(state: JobState, job: JobRecord) -> bool:
    """Return whether the index has this term, and otherwise work towards that."""
    index = state.store.view.index
    assert index is not None
    if index.term > state.term:
        state.store.require_term(index.term)
    elif index.term < state.term and store_index.can_write_index(state):
        store_index.write_index(state, job, index)
    return index.term == state.term


def find_missing_claim(
    state: JobState, epoch: EpochRecord | None, proposals: Sequence[EpochRecord], groups: Set[int]
) -> str | None:
    """Return what a recovery waits for, whose reports of `groups` are a proof of `epoch`."""
    if epoch is None or state.recovery.is_rehearsal:
        return None
    jobs = {witness: r.job for r in (epoch, *proposals) if (witness := r.job.witness)}
    if not jobs or (not proposals and _has_all_members(state, epoch, groups)):
        return None
    job, *others = jobs.values()
    missing: str | None
    if others:
        missing = "unfinished epoch changes name different witnesses; waiting for their groups"
    elif (missing := _find_missing_index(state, job)) is None:
        if claim_index(state, job):
            return None
        missing = store_index.describe_request(state)
    state.store.set_awaited(True)
    subject = f"the witness may have an epoch after epoch {epoch.number}"
    is_reachable = state.store.view.is_known or store_index.is_store_replaced(state)
    remedy = FORCE_COMMAND if is_reachable else store_index.FORCE_WITHOUT_STORE
    return f"{subject}: {missing}; or for {remedy}"


def has_term_taken_effect(state: JobState) -> bool:
    """Return whether this term has started an epoch or saved a step.

    A recovery's proof is weaker, since it may count disks that a later epoch has replaced.
    """
    is_own_epoch = state.epoch is not None and state.epoch.term == state.term
    return is_own_epoch or bool(state.history.commit_times)


def can_replace_quorum(state: JobState, job: JobRecord, groups: Set[int]) -> bool:
    """Return whether the syncs of `groups` and a write to the index may start an epoch of `job`.

    One of them must be a member of the current epoch whose disk has been observed since. It reports
    the proposal, so no other service saves a step without raising the index's term. The unresolved
    proposals are this term's own writes, which another service can start only in that way too.
    """
    epoch, reports = state.epoch, state.recovery.reports
    if epoch is None or job.witness is None or job.witness != epoch.job.witness:
        return False
    if state.history.rollback or not (
        has_term_taken_effect(state) and job.has_same_size(epoch.job)
    ):
        return False
    if get_predecessors(epoch, state.history.logged_commit):
        return False
    members = find_participants(state.create_quorum_view(), epoch.job, groups & set(epoch.groups))
    return any(reports[group].has_current_disk for group in members)


def _has_own_index(state: JobState, job: JobRecord) -> bool:
    """Return whether this term may write now. A superseded one has to repeat its recovery."""
    if not (state.store.view.is_known and store_index.is_index_of(state, job)):
        return False
    return claim_index(state, job) and store_index.can_write_index(state)


def remove_seal(state: JobState) -> None:
    """The write also defeats a seal whose request has timed out, and is still on its way."""
    assert state.epoch is not None
    if _has_own_index(state, state.epoch.job) and (index := state.store.view.index):
        store_index.write_index(state, state.epoch.job, replace(index, is_sealed=False))


def _write_epoch(state: JobState, record: EpochRecord) -> None:
    if not (_has_own_index(state, record.job) and (index := state.store.view.index)):
        return
    store_index.write_index(state, record.job, replace(index, epoch=record, is_sealed=False))
    if record not in state.history.unresolved_proposals:
        # From now on it may have started, so the current epoch must save no further step.
        state.history.add_unresolved_proposal(record)
        state.change.add_cause(f"epoch {record.number} may have started")


def is_proposal_written(state: JobState) -> bool:
    """Return whether the index has the proposed epoch, or the request that writes it is running.

    Its groups enter it before they drain, since a stop with an unresolved epoch leaves no seal.
    """
    proposal, view = state.change.proposal, state.store.view
    indexes = (view.index, view.request.index if view.request else None)
    return proposal is not None and any(each and each.epoch == proposal.record for each in indexes)


def _needs_witness(state: JobState, proposal: Proposal) -> bool:
    """Return whether the proposal has its members' syncs, and can start only by the witness."""
    record, confirmers = proposal.record, proposal.confirmers
    if not confirmers.issuperset(record.groups):
        return False
    if state.store.resumed_upload or record.job.witness is None:
        return state.store.resumed_upload is not None
    possible = confirmers | (state.get_responsive_ids() - proposal.ineligible)
    return find_missing_confirmation(
        state.create_quorum_view(), record.job, possible
    ) is not None and (can_replace_quorum(state, record.job, confirmers - proposal.ineligible))


def confirm_epoch(state: JobState, proposal: Proposal) -> bool:
    """Return whether the proposed epoch may start, and otherwise request what it needs."""
    record, store = proposal.record, state.store
    witnessed = find_witnessed_epoch(state, record.job.job_id)
    if witnessed and witnessed.order == record.order:
        return True
    if _needs_witness(state, proposal):
        _write_epoch(state, record)
        return False
    if store.resumed_upload or find_missing_confirmation(
        state.create_quorum_view(), record.job, proposal.confirmers
    ):
        return False
    is_store_left = state.recovery.is_forced and store_index.is_store_replaced(state)
    if store.may_be_sealed and not is_store_left:
        remove_seal(state)
        return False
    return True


def describe_missing_write(state: JobState, proposal: Proposal, missing: str | None) -> str | None:
    """Add the store to the reason `missing` of an epoch that has not started."""
    if not (_needs_witness(state, proposal) or (missing is None and state.store.may_be_sealed)):
        return missing
    waiting = (
        _find_missing_index(state, proposal.record.job) if proposal.record.job.witness else None
    )
    waiting = waiting or store_index.describe_request(state)
    return f"{waiting}; without it, {missing}" if missing else waiting

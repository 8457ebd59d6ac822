"""Seals the index at an orderly stop: no step follows its newest upload until it is unsealed."""

from msgspec.structs import replace

from epochfence.protocol.service_messages import ConfirmReport
from epochfence.quorum.epochs.quorums import find_missing_old_quorum, find_participants
from epochfence.quorum.state import Group, JobState
from epochfence.quorum.store import index as store_index
from epochfence.quorum.store import uploads, witness


def _list_confirming_groups(state: JobState) -> list[Group]:
    """Return the epoch's groups whose confirmation makes every later recovery read the index."""
    epoch, reports = state.epoch, state.recovery.reports
    assert epoch is not None
    responsive = state.get_responsive_ids().intersection(epoch.groups)
    # Then this term's proof has included a member that no longer runs in the epoch.
    was_inactive = not state.history.commit_times and all(
        reports[group].attempt is None for group in reports.keys() & epoch.groups
    )
    return [
        state.groups[group]
        for group in sorted(find_participants(state.create_quorum_view(), epoch.job, responsive))
        if (reports[group].has_current_disk or (was_inactive and epoch.term != state.term))
        and not state.groups[group].departure.has_ended
    ]


def _lacks_seal(state: JobState) -> bool:
    """Return whether the job has stopped on its last saved step, and its witness is not sealed."""
    store, epoch, rollback = state.store, state.epoch, state.history.rollback
    if not (store.final_snapshot and epoch and store.view.index) or store.view.has_lasting_seal:
        return False
    if not store_index.is_witness_of(state, epoch.job):
        return False
    if state.is_adopted_step_claimed or state.history.unresolved_proposals or state.change.proposal:
        return False
    if rollback and rollback.parent_step > store.final_snapshot.step:  # It had an adopted step.
        return False
    return not (state.recovery.is_forced or any(map(state.is_responsive, state.get_members())))


def _can_confirm_stop(state: JobState) -> bool:
    return state.store.is_seal_confirmed(state.epoch_number) or bool(_list_confirming_groups(state))


def needs_new_term(state: JobState) -> bool:
    """Return whether the groups have all restarted, so that they confirm only after a recovery."""
    if not (_lacks_seal(state) and witness.has_term_taken_effect(state)):
        return False
    assert state.epoch is not None
    if state.history.rollback or _can_confirm_stop(state):
        return False
    groups = {g for g in state.get_responsive_ids() if not state.groups[g].departure.has_ended}
    return not find_missing_old_quorum(state.create_quorum_view(), state.epoch.job, groups)


def is_seal_due(state: JobState) -> bool:
    """Return whether the job has stopped on its newest upload, which is not sealed yet."""
    epoch, upload = state.epoch, uploads.find_own_upload(state)
    if not (epoch and upload and _lacks_seal(state) and _can_confirm_stop(state)):
        return False
    if upload.commit.value != uploads.get_last_commit(state).value:
        return False
    return witness.has_term_taken_effect(state) or not find_missing_old_quorum(
        state.create_quorum_view(), epoch.job, state.recovery.reports.keys()
    )


def confirm_stop(state: JobState, round_number: int) -> None:
    state.store.confirm_seal_request(round_number)
    state.request_advance()


def _request_confirmation(state: JobState) -> None:
    """It precedes the upload, so that groups which repeat a failed upload need not confirm."""
    if needs_new_term(state):
        state.store.require_term(state.term)
    elif (round_number := state.store.request_seal(state.epoch_number, state.now)) is not None:
        request = ConfirmReport(round_number, precedes_seal=True)
        state.send_message(_list_confirming_groups(state), request)


def _write_seal(state: JobState) -> None:
    store, index = state.store, state.store.view.index
    assert index is not None and state.epoch is not None
    if store.is_seal_confirmed(state.epoch_number) and store_index.can_write_index(state):
        # The run may have ended, and the schedule changed, since the upload began.
        *older, newest = index.uploads
        newest = replace(uploads.describe_head(state, newest.name), time=newest.time)
        store.set_may_be_sealed(True)
        sealed = replace(index, uploads=(*older, newest), is_sealed=True)
        store_index.write_index(state, state.epoch.job, sealed)


def advance_seal(state: JobState) -> None:
    """Call this only if the last known version of the index lets this term write it."""
    store, epoch, index = state.store, state.epoch, state.store.view.index
    assert epoch is not None and index is not None
    if _lacks_seal(state) and not store.is_seal_confirmed(state.epoch_number):
        _request_confirmation(state)
    if is_seal_due(state):
        _write_seal(state)
        return
    members = state.get_members()
    can_step = len(members) == len(epoch.groups) and any(map(state.has_step_left, members))
    # Only a job that could not read the index, or has left it, saves steps while it is sealed.
    is_outdated = index.is_sealed and not uploads.is_head_uploaded(state)
    if (store.may_be_sealed and can_step) or is_outdated:
        witness.remove_seal(state)
    elif not store.final_snapshot:
        witness.claim_index(state, epoch.job)

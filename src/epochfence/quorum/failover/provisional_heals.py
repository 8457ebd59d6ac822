"""Heals that run while a recovery has its proof, and only waits for absent groups.

The recovery stays incomplete, so nothing else runs, and its result depends only on the reports
and the log. A provisional heal changes the memory of a learner that is inside its loop, and no
disk. It is restarted if a later report changes the head.
"""

from epochfence.protocol.inputs import find_conflicts
from epochfence.protocol.records import CommitRecord
from epochfence.protocol.service_messages import Position, TransferFailed
from epochfence.quorum.admission import sessions
from epochfence.quorum.effects import Close
from epochfence.quorum.epochs.removal import send_exclusion
from epochfence.quorum.replication import transfers
from epochfence.quorum.state import Group, JobState
from epochfence.quorum.state.provisional import ProvisionalHead

RETRY_SECONDS = 1.0


def is_provisional_learner(state: JobState, group: Group) -> bool:
    connection = state.provisional.connections.get(group.id)
    return connection is not None and connection == group.session.connection


def _may_heal(state: JobState, group: Group) -> bool:
    """Return whether a heal of `group` changes no disk, and cannot end the program's loop."""
    job, report, hello = state.job, group.session.report, group.session.hello
    if not (job and report and hello and group.is_learner and group.id < job.group_count):
        return False
    return (
        group.session.final_step > state.saved_step
        and group.stage == state.stage
        and hello.process_id not in state.provisional.excluded_process_ids
        and report.attempt is None
        and report.job_id == job.job_id
        and not report.has_empty_rank
        and not find_conflicts(state.declarations.get_declaration(group.id).inputs, job.inputs)
        and sessions.check_report(state, group, report) is None
    )


def _end_heals(state: JobState, reason: str) -> None:
    learners = [state.groups[group_id] for group_id in state.provisional.connections]
    transfers.abort_transfers(state, learners, reason)
    for group in learners:
        group.reset_heal()


def _update_reported_transfer(group: Group) -> None:
    """The report of a provisional learner precedes its current transfer."""
    group.session.set_reported_transfer(group.heal.transfer)


def _start_heal(state: JobState, group: Group) -> None:
    assert group.session.connection is not None and group.session.report is not None
    state.provisional.add_learner(group.id, group.session.connection)
    send_exclusion(state, group)
    transfers.resume_transfer(state, group, group.session.report.transfer)


def _select_snapshot(group: Group, commit: CommitRecord) -> None:
    """`checkpoints.select_snapshot` may have a checkpoint written, so it is not used."""
    if group.heal.snapshot is None:
        snapshot = commit.value.snapshot if commit.has_head_checkpoint else commit.checkpoint
        group.heal.retain_snapshot(snapshot)


def _review_head(state: JobState) -> ProvisionalHead | None:
    disks, head = state.recovery.delayed_head, state.provisional.head
    if disks is None or disks.epoch is None or disks.commit is None:
        return None
    if head and head.is_at(disks.epoch, disks.commit):
        return head
    if disks.adopted and disks.commit.stage_start_step == disks.commit.value.step:
        return None  # The snapshot of a stage's first step depends on the claims.
    _end_heals(state, f"a report shows saved step {disks.commit.value.step}")
    state.provisional.set_head(head := ProvisionalHead(disks.epoch, disks.commit, state.now))
    with state.assume_head(head):
        for group in state.groups:
            if is_provisional_learner(state, group):
                _update_reported_transfer(group)
                if _may_heal(state, group):
                    _start_heal(state, group)
                else:
                    exclude_learner(state, group)
    return head


def advance_heals(state: JobState) -> None:
    if (head := _review_head(state)) is None:
        return
    with state.assume_head(head):
        for group in state.groups:
            if not is_provisional_learner(state, group) and _may_heal(state, group):
                _start_heal(state, group)
            if is_provisional_learner(state, group):
                _select_snapshot(group, head.commit)
            elif group.heal.transfer and group.has_reported:  # An earlier term has opened it.
                transfers.end_heal(state, group, "the learner waits for the recovery")
        transfers.advance_transfers(state)


def exclude_learner(state: JobState, group: Group) -> None:
    """In its next session, the group waits for the recovery, and then repeats its requests."""
    assert group.session.connection is not None and group.session.hello is not None
    state.provisional.exclude_process(group.session.hello.process_id)
    transfers.end_heal(state, group, "the learner waits for the recovery")
    _update_reported_transfer(group)
    state.add_effect(Close(group.session.connection))
    sessions.close_session(state, group)


def handle_message(state: JobState, group: Group, message: object) -> None:
    """Handle a message of a provisional learner that only a complete recovery would accept."""
    if isinstance(message, Position):
        group.record_position(message)
        state.request_advance()
    elif not isinstance(message, TransferFailed):
        exclude_learner(state, group)
    elif (transfer := group.heal.transfer) and transfer.transfer_id == message.transfer_id:
        # The missing data may be on an absent group, so this says nothing about the snapshot.
        transfers.end_heal(state, group, message.reason)
        group.heal.delay_retry(state.now + RETRY_SECONDS)


def finish_heals(state: JobState) -> list[tuple[Group, Position]]:
    """Call this before the reports are answered. Return the positions that no leader repeats."""
    head, epoch, job = state.provisional.head, state.epoch, state.job
    if head is None:
        return []
    is_same_id = job is not None and job.id_number == head.epoch.job.id_number
    if not (is_same_id and epoch and head.is_at(epoch, state.commit)):
        _end_heals(state, "the recovery has another result than the heal expected")
    learners = [group for group in state.groups if is_provisional_learner(state, group)]
    for group in learners:
        _update_reported_transfer(group)
    state.provisional.clear_learners()
    return [(group, group.position) for group in learners if group.position]

"""Divides the upload or export of a checkpoint among its holders, one stripe per request."""

from epochfence.protocol.records import STRIPE_COPY_COUNT, Stripe
from epochfence.protocol.uploads import StripeUploaded, UploadStripe
from epochfence.quorum.state import Group, JobState
from epochfence.quorum.state.store import StripeAssignment, StripeTransfer

SILENCE_SECONDS = 10.0
"""The stripe of a holder that is silent for this long is assigned to its next holder."""


def is_available(state: JobState, group: Group) -> bool:
    is_heard = group.has_reported and state.get_silence(group) < SILENCE_SECONDS
    return is_heard and not group.departure.has_ended


def handle_uploaded_stripe(state: JobState, group: Group, message: StripeUploaded) -> None:
    for transfer in state.store.list_transfers():
        assignment = transfer.assignments.get(group.id)
        if assignment and assignment.request_id == message.request_id:
            transfer.end_assignment(group.id, message.error)
            state.request_advance()


def assign_stripes(state: JobState, transfer: StripeTransfer) -> str | None:
    """Return an error once all holders of a stripe have failed.

    The chunks whose first copy is on one holder are also on the two after it.
    """
    for group_id, assignment in list(transfer.assignments.items()):
        group = state.groups[group_id]
        if group.session.connection != assignment.connection or not is_available(state, group):
            transfer.end_assignment(group_id, "it has disconnected or is silent")
    write, holders = transfer.write, transfer.write.holders
    assigned = {assignment.stripe_index for assignment in transfer.assignments.values()}
    busy = write.pending.union(*(each.assignments for each in state.store.list_transfers()))
    for index in sorted(transfer.failure_counts.keys() - assigned):
        failure_count = transfer.failure_counts[index]
        if failure_count >= min(STRIPE_COPY_COUNT, len(holders)):
            return transfer.last_error or f"no holder of its stripe {index} is connected"
        group = state.groups[holders[(index + failure_count) % len(holders)]]
        if not is_available(state, group):
            transfer.skip_holder(index)
            state.request_advance()
        elif group.id not in busy:
            busy.add(group.id)
            request_id, stripe = state.store.allocate_number(), Stripe(index, len(holders))
            assignment = StripeAssignment(request_id, index, group.session.connection)
            transfer.add_assignment(group.id, assignment)
            request = UploadStripe(request_id, transfer.location, write.snapshot, stripe)
            state.send_message([group], request)
    return None

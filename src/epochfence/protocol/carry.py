"""Decides from the groups' last acknowledgements whether a step may have been saved."""

from collections.abc import Iterable

from epochfence.protocol.records import (
    Acknowledgement,
    CarriedStep,
    Claim,
    EpochRecord,
    ProgressMemory,
)


def find_carried_step(
    epoch: EpochRecord, saved_step: int, memories: Iterable[ProgressMemory]
) -> CarriedStep | None:
    """Return the result after `saved_step` that `epoch` carries or that a member acknowledged."""
    step = saved_step + 1
    carried = epoch.carried if epoch.carried and epoch.carried.value.step == step else None
    acknowledgements = [
        acknowledgement
        for memory in memories
        if (acknowledgement := memory.acknowledgement)
        and acknowledgement.order[:2] == (epoch.number, step)
        and (carried is None or acknowledgement.value == carried.value)
    ]
    if not acknowledgements:
        return carried
    newest = max(acknowledgements, key=lambda acknowledgement: acknowledgement.order)
    is_first_step = epoch.base_commit is None or epoch.base_commit.value.step == saved_step
    claim = Claim(epoch.number, newest.attempt, epoch.groups, is_first_step)
    return CarriedStep(newest.value, (*(carried.claims if carried else ()), claim))


def refute_claims(
    carried: CarriedStep,
    group: int,
    first_epoch: int,
    acknowledgement: Acknowledgement | None,
    live_attempt: tuple[int, int] | None,
) -> CarriedStep | None:
    """Remove the claims that the report of a non-blank `group` contradicts.

    Its disk's memory starts at `first_epoch`.

    `live_attempt` is the group's (epoch, attempt) if its processes are still a member. Such a
    report, or a conflicting acknowledgement, is certain. A missing acknowledgement on a disk
    may be an old disk, so it only makes the step optional. Returns None if the last claim is
    refuted with certainty.
    """
    step = carried.value.step
    last_order = acknowledgement.order if acknowledgement else (0, -1, 0)
    claims = []
    is_certain = False
    for claim in carried.claims:
        claim_order = (claim.epoch, step, claim.attempt)
        is_live = live_attempt is not None and live_attempt[0] == claim.epoch
        if group not in claim.groups or claim.epoch < max(first_epoch, last_order[0]):
            claims.append(claim)
        elif last_order >= claim_order:
            assert acknowledgement is not None
            is_retried = is_live and live_attempt != (claim.epoch, claim.attempt)
            if last_order > claim_order or acknowledgement.value != carried.value or is_retried:
                is_certain = True
            else:
                claims.append(claim)
        elif is_live:
            is_certain = True
        elif not claim.is_first_step and last_order[1] < step - 1:
            # The group acknowledged the previous step, so this disk is old.
            claims.append(claim)
    if is_certain and len(carried.claims) == 1:
        return None
    return CarriedStep(carried.value, tuple(claims))

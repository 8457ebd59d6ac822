"""Decides from the groups' last acknowledgements whether a step may have been saved."""

from collections.abc import Iterable

from msgspec.structs import replace

from epochfence.protocol.records import (
    NO_STEP,
    Acknowledgement,
    AdoptedStep,
    Claim,
    EpochEnd,
    EpochRecord,
    ProgressRecord,
    ScheduleRevision,
    StepValue,
)


def has_same_update(first: StepValue, second: StepValue) -> bool:
    """Step 0 has no update, so its state identifies it."""
    return first.update_checksums == second.update_checksums if first.step else first == second


def _get_explicit_claims(adopted: AdoptedStep) -> tuple[Claim, ...]:
    default = adopted.value.checksums
    return tuple(replace(claim, checksums=claim.checksums or default) for claim in adopted.claims)


def _get_claimed_value(adopted: AdoptedStep, claim: Claim) -> StepValue:
    return replace(adopted.value, checksums=claim.checksums or adopted.value.checksums)


def can_save_value(adopted: AdoptedStep, value: StepValue, group_count: int) -> bool:
    """Return whether an epoch of `group_count` groups may save `value` in place of `adopted`.

    Two groups that agree have the right state. A group that is alone may have saved, or may be
    about to save, a wrong one, so both states must then be equal. A confirmed state is no flipped
    bit, so another result comes from a changed program or processor.
    """
    return has_same_update(value, adopted.value) and all(
        claim.checksums == value.checksums
        or (min(group_count, len(claim.groups)) > 1 and not claim.is_confirmed)
        for claim in _get_explicit_claims(adopted)
    )


def can_epoch_save(epoch: EpochRecord, value: StepValue) -> bool:
    """Return whether the record of `epoch` allows `value`, whatever later reports refute.

    A confirmed claim, or one of the epoch's only group, binds until the next epoch.
    """
    adopted = epoch.adopted
    if adopted is None or adopted.value.step != value.step:
        return True
    binding = tuple(
        claim
        for claim in adopted.claims
        if claim.is_confirmed or (claim.groups == epoch.groups and len(claim.groups) == 1)
    )
    return can_save_value(replace(adopted, claims=binding), value, len(epoch.groups))


def has_epoch_end(memory: ProgressRecord, epoch: EpochRecord, saved_step: int) -> bool:
    """Return whether `memory` proves that `epoch` has saved no step after `saved_step`."""
    end = memory.epoch_end
    return end is not None and end == EpochEnd(epoch.term, epoch.number, saved_step)


def find_adopted_step(
    epoch: EpochRecord,
    saved_step: int,
    memories: Iterable[ProgressRecord],
    revision: ScheduleRevision | None,
) -> AdoptedStep | None:
    """Return the result after `saved_step` that `epoch` carries or that a member acknowledged."""
    step = saved_step + 1
    adopted = epoch.adopted if epoch.adopted and epoch.adopted.value.step == step else None
    memories = list(memories)
    if any(has_epoch_end(memory, epoch, saved_step) for memory in memories):
        return adopted
    acknowledgements = [
        acknowledgement
        for memory in memories
        if (acknowledgement := memory.acknowledgement)
        and acknowledgement.order[:2] == (epoch.number, step)
        # A revision proves that no earlier attempt has saved this step.
        and acknowledgement.revision == (revision.attempt if revision else 0)
        and can_epoch_save(epoch, acknowledgement.value)
    ]
    if not acknowledgements:
        return adopted
    newest = max(acknowledgements, key=lambda acknowledgement: acknowledgement.order)
    is_first_step = saved_step == (epoch.base_commit.value.step if epoch.base_commit else NO_STEP)
    claim = Claim(epoch.number, newest.attempt, epoch.groups, is_first_step, newest.value.checksums)
    earlier = _get_explicit_claims(adopted) if adopted else ()
    return AdoptedStep(newest.value, (*earlier, claim))


def confirm_claims(adopted: AdoptedStep, group: int, value: StepValue) -> AdoptedStep:
    """Count `group` for each claim on `value`, which it has acknowledged in any attempt."""
    claims = []
    for claim in adopted.claims:
        if value != _get_claimed_value(adopted, claim) or claim.acknowledging_group == group:
            claims.append(claim)
        elif claim.acknowledging_group is None:
            claims.append(replace(claim, acknowledging_group=group))
        else:
            claims.append(replace(claim, is_confirmed=True))
    return replace(adopted, claims=tuple(claims))


def refute_claims(
    adopted: AdoptedStep,
    group: int,
    first_epoch: int,
    acknowledgement: Acknowledgement | None,
    live_attempt: tuple[int, int] | None,
    *,
    may_be_old: bool = False,
    member_epoch: int = 0,
    is_copy: bool = False,
) -> AdoptedStep | None:
    """Remove the claims that the report of `group`, whose disk is not empty, contradicts.

    Its disk's memory starts at `first_epoch`.

    `live_attempt` is the group's (epoch, attempt) if its processes are still a member. Such a
    report, or a conflicting acknowledgement, is certain. A missing acknowledgement on a disk
    only makes the step optional, and if the disk `may_be_old`, only together with a second one.
    The same applies to a claim before `member_epoch`, which may have admitted an old disk.
    With `is_copy`, a missing acknowledgement has no effect.
    Returns None if the last claim is refuted with certainty.
    """
    step = adopted.value.step
    last_order = acknowledgement.order if acknowledgement else (0, -1, 0)
    claims = []
    is_certain = False
    for claim in adopted.claims:
        claim_order = (claim.epoch, step, claim.attempt)
        is_live = live_attempt is not None and live_attempt[0] == claim.epoch
        if group not in claim.groups or claim.epoch < max(first_epoch, last_order[0]):
            claims.append(claim)
        elif last_order >= claim_order:
            assert acknowledgement is not None
            is_retried = is_live and live_attempt != (claim.epoch, claim.attempt)
            claimed = _get_claimed_value(adopted, claim)
            if last_order > claim_order or acknowledgement.value != claimed or is_retried:
                is_certain = True
            else:
                claims.append(claim)
        elif is_live:
            is_certain = True
        elif not claim.is_first_step and last_order[:2] < (claim.epoch, step - 1):
            # The group acknowledged the previous step, so this disk is old.
            claims.append(claim)
        elif is_copy:
            claims.append(claim)
        elif (may_be_old or claim.epoch < member_epoch) and claim.refuting_group in (None, group):
            claims.append(replace(claim, refuting_group=group))
    if is_certain and len(adopted.claims) == 1:
        return None
    return AdoptedStep(adopted.value, tuple(claims))

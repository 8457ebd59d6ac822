"""Decides from the groups' last acknowledgements whether a step may have been saved."""

from bisect import bisect_left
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


def can_save_value(adopted: AdoptedStep, value: StepValue) -> bool:
    """Return whether `value` may be saved in place of `adopted`.

    A claimed state may have been saved, so no majority replaces it: its groups may have resumed
    with another `apply_update`.
    """
    return has_same_update(value, adopted.value) and all(
        claim.checksums == value.checksums for claim in _get_explicit_claims(adopted)
    )


def can_epoch_save(epoch: EpochRecord, value: StepValue) -> bool:
    """Return whether the record of `epoch` allows `value`, whatever later reports refute."""
    adopted = epoch.adopted
    return adopted is None or adopted.value.step != value.step or can_save_value(adopted, value)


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
    It has no effect with `is_copy`, or on such a disk if the claim has `is_log_missing`.
    Returns None if the last claim is refuted with certainty.
    """
    step = adopted.value.step
    last_order = acknowledgement.order if acknowledgement else (0, -1, 0)
    claims = []
    is_certain = False
    for claim in adopted.claims:
        claim_order = (claim.epoch, step, claim.attempt)
        is_live = live_attempt is not None and live_attempt[0] == claim.epoch
        is_unverified = may_be_old or claim.epoch < member_epoch
        index = bisect_left(claim.groups, group)  # Like an epoch's groups, they ascend.
        if claim.groups[index : index + 1] != (group,) or claim.epoch < max(
            first_epoch, last_order[0]
        ):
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
        elif is_copy or (is_unverified and claim.is_log_missing):
            claims.append(claim)
        elif is_unverified and claim.refuting_group in (None, group):
            claims.append(replace(claim, refuting_group=group))
    if is_certain and len(adopted.claims) == 1:
        return None
    return AdoptedStep(adopted.value, tuple(claims))

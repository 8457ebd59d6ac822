"""Weighs the groups' disks as evidence on the step that may follow the last commit."""

from collections.abc import Iterable, Mapping

from msgspec.structs import replace

from epochfence.protocol.adoption import refute_claims
from epochfence.protocol.records import (
    NO_STEP,
    STRIPE_COPY_COUNT,
    AdoptedStep,
    Claim,
    EpochRecord,
    JobRecord,
)
from epochfence.protocol.service_messages import Report


def is_participant(group: int, report: Report, job: JobRecord, epoch: EpochRecord | None) -> bool:
    """Return whether `report` is of a disk that is neither empty nor replaced."""
    membership = report.membership
    if epoch and any(p.order == epoch.order and group in p.groups for p in membership.proposals):
        # The started `epoch` has admitted this disk, which has yet to enter it.
        membership = replace(membership, has_participated=True, member_epoch=epoch.number)
    if report.has_current_disk and membership.member_epoch < job.restart_epochs.get(group, 0):
        return False  # The admitted disk is restarted until it enters, so this is another machine.
    return membership.has_participated_in(job, group)


def _lacks_retained_step(
    adopted: AdoptedStep, job: JobRecord, report: Report, all_reports: Iterable[Report]
) -> bool:
    """Return whether `report` predates the adopted step, which a restore point shows as saved.

    A group syncs a restore point at once, but a commit only with its next acknowledgement.
    """
    value, acknowledgement = adopted.value, report.progress.acknowledgement
    if acknowledgement and acknowledgement.value.step >= value.step:
        return False
    # An epoch after that of a claim may have admitted an old disk.
    has_later_epoch = any(c.epoch < report.membership.member_epoch for c in adopted.claims)
    if (report.has_current_disk or report.attempt is not None) and not has_later_epoch:
        return False
    records = (each.membership.restore_points for each in all_reports)
    return any(claim.is_retained for claim in adopted.claims) or any(
        record.points[-1].commit.value == value
        for record in records
        if record.points and record.history_key == job.history_key
    )


def apply_disk_evidence(
    adopted: AdoptedStep,
    job: JobRecord,
    epoch: EpochRecord | None,
    group: int,
    report: Report,
    all_reports: Iterable[Report],
) -> AdoptedStep | None:
    """Return `adopted` without the claims that `report` contradicts."""
    has_entered_epoch = report.membership.has_participated_in(job, group)
    if not (has_entered_epoch and is_participant(group, report, job, epoch)):
        return adopted  # A replaced disk lacks the acknowledgements of its replacement.
    if _lacks_retained_step(adopted, job, report, all_reports):
        # The recovery removes that restore point from the lists, so the claims keep the evidence.
        claims = tuple(replace(claim, is_retained=True) for claim in adopted.claims)
        return replace(adopted, claims=claims)  # An old disk refutes no claim.
    remaining = refute_claims(
        adopted,
        group,
        report.membership.first_epoch,
        report.progress.acknowledgement,
        None if report.attempt is None else (report.epoch_number, report.attempt),
        may_be_old=not report.has_current_disk,
        member_epoch=report.membership.member_epoch,
        is_copy=report.has_copied_disk,
    )
    if remaining is None and epoch and epoch.adopted and epoch.adopted.value == adopted.value:
        # The members are already acknowledging it; only an epoch change can drop it.
        return replace(adopted, claims=())
    return remaining


def _has_refuting_copy(
    claim: Claim, step: int, job: JobRecord, reports: Mapping[int, Report]
) -> bool:
    """Return whether a possible copy ends just before `claim`, and no disk is absent or empty.

    Copied files refute nothing under the job's id, which `min_replicas` of them change.
    """
    copies = [g for g, report in reports.items() if g < job.group_count and report.has_copied_files]
    has_new_id = len(copies) >= job.min_replicas
    has_refutation = False
    for report in map(reports.get, claim.groups):
        if not (report and 0 < report.membership.first_epoch <= claim.epoch):
            return False
        may_refute = has_new_id or not report.has_copied_files
        if may_refute and (report.has_copied_disk or claim.is_log_missing):
            last = record.order if (record := report.progress.acknowledgement) else (0, NO_STEP, 0)
            has_previous_step = claim.is_first_step or last[:2] >= (claim.epoch, step - 1)
            has_refutation |= has_previous_step and last < (claim.epoch, step, claim.attempt)
    return has_refutation


def is_update_refuted(
    claim: Claim,
    step: int,
    epoch: EpochRecord,
    reports: Mapping[int, Report],
    *,
    has_spares: bool = False,
) -> bool:
    """Return whether too many disks are lost for that of the refuting group to be old as well.

    With `has_spares`, an empty disk may replace an absent one that is intact.
    """
    if claim.refuting_group is None and not _has_refuting_copy(claim, step, epoch.job, reports):
        return False
    lacking = set() if claim.refuting_group is None else {claim.refuting_group}
    empty_groups = set()
    for group in reports.keys() & claim.groups:
        report = reports[group]
        acknowledgement = report.progress.acknowledgement
        has_empty_rank = report.has_empty_rank and not report.was_member
        if (
            acknowledgement is None
            or acknowledgement.order < (claim.epoch, step, claim.attempt)
            or report.membership.first_epoch > claim.epoch
            or has_empty_rank
            or (report.has_old_rank and acknowledgement.order[:2] == (claim.epoch, step))
        ):
            lacking.add(group)
            if has_empty_rank or not 0 < report.membership.first_epoch <= claim.epoch:
                empty_groups.add(group)
    holders = epoch.holders if claim.epoch == epoch.number else claim.groups
    lacking_count = len(lacking)
    # Beside `min_replicas - 1` empty disks, no recovery is safe from an old one.
    if has_spares and 1 < len(empty_groups) < epoch.job.min_replicas - 1:
        lacking_count = len(lacking - empty_groups) + 1
    return lacking_count >= STRIPE_COPY_COUNT or lacking.issuperset(holders)

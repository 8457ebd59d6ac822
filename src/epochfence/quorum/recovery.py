"""Every start is a recovery: adopt the newest history once no newer one can exist.

An epoch starts only after `min_replicas` groups, one of them from the previous epoch, have synced
its proposal. The three proofs below each guarantee a report from one of those groups.
"""

from collections import Counter

from msgspec.structs import replace

from epochfence.protocol.carry import find_carried_step, refute_claims
from epochfence.protocol.records import STRIPE_COPY_COUNT, Claim, EpochRecord, JobRecord
from epochfence.protocol.service_messages import Report
from epochfence.quorum.model import JobState, format_groups


def _get_job_id(report: Report) -> str | None:
    epoch = report.membership.epoch
    return epoch.job.job_id if epoch else None


def _find_newest_epoch(state: JobState) -> EpochRecord | None:
    """Return the newest started epoch of the service's job, else of the most reported job."""
    epochs = [r.membership.epoch for r in state.reports.values() if r.membership.epoch]
    if state.epoch:
        job_id = state.epoch.job.job_id
        epochs.append(state.epoch)
    elif epochs:
        job_id = Counter(epoch.job.job_id for epoch in epochs).most_common(1)[0][0]
    else:
        return None
    return max((e for e in epochs if e.job.job_id == job_id), key=lambda epoch: epoch.order)


def _find_missing_proof(
    state: JobState, epoch: EpochRecord | None, proposals: list[EpochRecord]
) -> str | None:
    """Return what the recovery waits for, or None if it has proof."""
    settings = state.settings
    absent = set(range(settings.group_count)).difference(state.reports)
    if epoch is None:
        # Ranks may bind their disks to a first epoch before their leader has synced its start.
        new_job_ids = {None, *(p.job.job_id for p in proposals if p.base_commit is None)}
        if bound := [g for g, report in state.reports.items() if report.job_id not in new_job_ids]:
            return (
                f"the disks of {format_groups(bound)} belong to job "
                f"{state.reports[bound[0]].job_id}, but no reporting group remembers its history"
            )
        if not absent:
            return None
        return (
            f"no reporting group remembers a job, and a new job starts only once every group "
            f"has reported; waiting for {format_groups(absent)}"
        )
    job = epoch.job
    if (job.group_count, job.min_replicas) != (settings.group_count, settings.min_replicas):
        return (
            f"job {job.job_id} has groups={job.group_count} and min_replicas={job.min_replicas}, "
            f"but the service has groups={settings.group_count} and "
            f"min_replicas={settings.min_replicas}; restart it with --groups {job.group_count} "
            f"--min-replicas {job.min_replicas}"
        )
    accounted = {
        group
        for group, report in state.reports.items()
        if report.membership.has_participated and _get_job_id(report) == job.job_id
    }
    is_minority_unaccounted = job.group_count - len(accounted) < job.min_replicas
    is_epoch_accounted = all(accounted.issuperset(e.groups) for e in (epoch, *proposals))
    if is_minority_unaccounted or is_epoch_accounted or not absent:
        return None
    return (
        f"a history newer than epoch {epoch.number} may exist: {len(accounted)} of "
        f"{job.group_count} groups remember the job; waiting for {format_groups(absent)}"
    )


def _create_job(state: JobState, proposals: list[EpochRecord]) -> JobRecord:
    layouts = Counter(report.layouts for report in state.reports.values()).most_common(1)[0][0]
    # A first epoch may have started unnoticed, so its service's log and some disks have its job id.
    first = max(
        (p for p in proposals if p.base_commit is None), key=lambda p: p.order, default=None
    )
    job_id = first.job.job_id if first else f"{state.term.service_id:016x}"
    return JobRecord(job_id, state.settings.group_count, state.settings.min_replicas, layouts)


def _adopt_history(state: JobState, epoch: EpochRecord) -> None:
    reports = {
        group: report
        for group, report in state.reports.items()
        if (known := report.membership.epoch)
        and (known.job.job_id, known.job.generation) == (epoch.job.job_id, epoch.job.generation)
    }
    commits = [epoch.base_commit, *(report.progress.commit for report in reports.values())]
    if state.epoch and state.epoch.job.generation == epoch.job.generation:
        commits.append(state.commit)
    commit = max(filter(None, commits), key=lambda c: (c.value.step, c.epoch), default=None)
    if epoch != state.epoch:
        # P4 holds in this log too: the newer epoch already ended these transfers.
        for group in state.groups:
            if transfer := group.heal.transfer:
                reason = f"epoch {epoch.number} was recovered"
                state.append_record(replace(transfer, state="aborted", reason=reason))
                group.heal.transfer = None
        state.append_record(epoch)
    if commit and commit != state.commit:
        state.append_record(commit)
    state.job, state.epoch, state.commit = epoch.job, epoch, commit
    state.checkpoint = state.newest_snapshot = commit.checkpoint if commit else None
    state.needs_repair = True
    state.recent_epochs.append((epoch, state.now))
    state.carried = find_carried_step(
        epoch, state.saved_step, (report.progress for report in reports.values())
    )
    for group_id, report in reports.items():
        apply_evidence(state, group_id, report)
        if report.epoch_number == epoch.number and report.attempt is not None:
            state.attempt = max(state.attempt, report.attempt)
    for group_id in epoch.groups:
        if group_id < len(state.groups):
            state.groups[group_id].is_member = True


def apply_evidence(state: JobState, group: int, report: Report) -> None:
    """Drop the claims on the carried step that `report` contradicts."""
    if state.carried is None or not report.membership.has_participated:
        return
    live_attempt = None if report.attempt is None else (report.epoch_number, report.attempt)
    carried = refute_claims(
        state.carried,
        group,
        report.membership.first_epoch,
        report.progress.acknowledgement,
        live_attempt,
    )
    in_epoch = state.epoch.carried if state.epoch else None
    if carried is None and in_epoch and in_epoch.value == state.carried.value:
        # The members are already acknowledging it; only an epoch change can drop it.
        carried = replace(state.carried, claims=())
    state.carried = carried


def _is_step_zero_refuted(state: JobState, claim: Claim) -> bool:
    """Return whether more groups lack the acknowledgement than can have lost their disks.

    One blank group refutes nothing, and all groups are blank until their first epoch.
    """
    lacking = {
        group
        for group in claim.groups
        if (report := state.reports.get(group))
        and (report.progress.acknowledgement is None or report.membership.first_epoch > claim.epoch)
    }
    assert state.epoch is not None
    holders = state.epoch.holders if claim.epoch == state.epoch.number else claim.groups
    return len(lacking) >= STRIPE_COPY_COUNT or lacking.issuperset(holders)


def review_initial_state(state: JobState) -> None:
    """Drop the claims on step 0 that the reports refute together."""
    if state.commit is None and state.carried and state.carried.claims:
        claims = tuple(c for c in state.carried.claims if not _is_step_zero_refuted(state, c))
        state.carried = replace(state.carried, claims=claims)


def try_recover(state: JobState) -> bool:
    """Adopt the newest history if the reports prove it, or the operator forces it."""
    epoch = _find_newest_epoch(state)
    proposals = {
        proposal.order: proposal
        for report in state.reports.values()
        for proposal in report.membership.proposals
        if epoch is None or (proposal.job.job_id == epoch.job.job_id)
    }
    newer = [p for p in proposals.values() if epoch is None or p.order > epoch.order]
    missing_proof = _find_missing_proof(state, epoch, newer)
    if missing_proof and not (state.is_forced and state.reports):
        state.recovery_reason = missing_proof
        return False

    state.is_recovered, state.recovered_at = True, state.now
    state.highest_epoch_number = max(
        (record.number for record in (epoch, *proposals.values()) if record), default=0
    )
    if epoch is None:
        state.job = _create_job(state, newer)
        state.causes.append("job started")
        return True
    _adopt_history(state, epoch)
    state.unresolved_proposals = newer
    if missing_proof:
        state.job = replace(
            epoch.job,
            group_count=state.settings.group_count,
            min_replicas=state.settings.min_replicas,
            generation=epoch.job.generation + 1,
        )
        state.causes.append("forced recovery")
    elif newer:
        state.causes.append("an earlier term left an epoch change unfinished")
    state.add_notice(f"recovered epoch {epoch.number} at saved step {state.saved_step}")
    return True

"""Every start is a recovery: adopt the newest history once no newer one can exist.

An epoch starts only after `min_replicas` groups, one of them from the previous epoch, have synced
its proposal. The proofs of `quorums` each guarantee a report from one of those groups. Every
report adds to the history, but a proof counts only reports that held at one instant.
"""

from collections.abc import Iterator

from msgspec.structs import replace

from epochfence.protocol.adoption import find_adopted_step, has_epoch_end
from epochfence.protocol.pool import MachineReport
from epochfence.protocol.records import (
    NO_STEP,
    STRIPE_COPY_COUNT,
    Claim,
    CommitRecord,
    Configuration,
    EpochRecord,
    JobRecord,
    StepValue,
    find_newest_revision,
)
from epochfence.protocol.service_messages import ConfirmReport, Report
from epochfence.quorum.admission.layout_vote import (
    choose_layouts,
    describe_layout_tie,
    is_vote_contested,
)
from epochfence.quorum.epochs.quorums import (
    FORCE_COMMAND,
    find_missing_reports,
    get_predecessors,
    has_lost_quorum,
    has_proposing_log,
)
from epochfence.quorum.failover import ancestry
from epochfence.quorum.failover.generations import assign_new_id, start_generation
from epochfence.quorum.replication import restore_points, transfers
from epochfence.quorum.state import JobState, format_groups
from epochfence.quorum.store import coordinator as store
from epochfence.quorum.store import resuming, witness
from epochfence.quorum.store.index import is_store_replaced
from epochfence.recovery import head as job_head
from epochfence.recovery.ancestry import is_in_history, is_same_history
from epochfence.recovery.claims import apply_disk_evidence, is_update_refuted
from epochfence.recovery.head import JobHead, LoggedHead

NO_JOB_REASON = "no reporting group remembers a job, and a standby never creates one"
COLD_START_SECONDS = 30.0


def _iter_all_reports(state: JobState) -> Iterator[Report]:
    yield from state.recovery.reports.values()
    yield from (report for _, report in state.recovery.evidence.late_reports)


def _get_all_reports(state: JobState) -> list[Report]:
    return list(_iter_all_reports(state))


def knows_epoch(report: Report, epoch: EpochRecord) -> bool:
    return report.membership.epoch is not None and report.membership.epoch.order == epoch.order


def _has_newer_revision(state: JobState, report: Report) -> bool:
    revisions = [state.history.revision, report.membership.revision]
    return state.epoch is not None and find_newest_revision(state.epoch, revisions) != revisions[0]


def _list_logs(state: JobState) -> list[LoggedHead]:
    return [LoggedHead(state.epoch, state.commit, state.history.revision)]


def find_newest_commit(state: JobState, epoch: EpochRecord) -> CommitRecord | None:
    return job_head.find_newest_commit(epoch, _get_all_reports(state), _list_logs(state))


def find_newest_epoch(state: JobState, *, is_forced: bool = False) -> EpochRecord | None:
    """Return the newest started epoch in the reports, the service's log and the witness.

    A force with another store continues from the disks, and takes only its generation from there.
    """
    epoch = job_head.find_newest_epoch(_get_all_reports(state), _list_logs(state))
    if epoch is None or ((is_forced or state.recovery.is_forced) and is_store_replaced(state)):
        return epoch
    witnessed = witness.find_witnessed_epoch(state, epoch.job.job_id)
    return witnessed if witnessed and witnessed.order > epoch.order else epoch


def is_empty_disk(state: JobState) -> bool:
    """Return whether neither the service's log nor a reported disk belongs to a job."""
    return find_newest_epoch(state) is None and not any(r.job_id for r in _get_all_reports(state))


def _may_replace_step_zero(state: JobState, epoch: EpochRecord) -> bool:
    """Return whether no record shows a saved step, and no operator has abandoned one."""
    is_acknowledged = any(report.progress.acknowledgement for report in _get_all_reports(state))
    is_claimed = epoch.adopted is not None and bool(epoch.adopted.claims)
    return not (
        is_acknowledged or is_claimed or epoch.job.generation or find_newest_commit(state, epoch)
    )


def _find_missing_proof(
    state: JobState, epoch: EpochRecord | None, proposals: list[EpochRecord], groups: set[int]
) -> str | None:
    """Return what the recovery waits for, or None if the reports of `groups` are a proof."""
    settings = state.settings
    absent = set(range(settings.group_count)) - groups
    if epoch is None and state.recovery.is_automatic:
        return NO_JOB_REASON
    if epoch is None:
        # Ranks may bind their disks to a first epoch before their leader has synced its start.
        new_job_ids = {None, *(p.job.job_id for p in proposals if p.base_commit is None)}
        if bound := [
            g for g, report in state.recovery.reports.items() if report.job_id not in new_job_ids
        ]:
            return (
                f"the disks of {format_groups(bound)} belong to job "
                f"{state.recovery.reports[bound[0]].job_id}, but no reporting group "
                "remembers its history"
            )
        stored_ids = state.recovery.pool_jobs.keys() - new_job_ids
        if stored_ids and not state.recovery.allows_new_job:
            job_id = min(filter(None, stored_ids))
            return (
                f"the pool's machine {state.recovery.pool_jobs[job_id]} belongs to job {job_id}, "
                "but no reporting group remembers its history; waiting for that job's machines, "
                "or for `epochfence recover --new-job`"
            )
        # A resize may have added groups that this service's options do not count.
        reports = state.recovery.reports
        stored = {report.stored_group for report in reports.values()}
        known = stored.union(report.highest_group for report in reports.values())
        added = {g for g in known if g is not None and g >= settings.group_count} - groups
        moved = {g for g, report in reports.items() if g in stored and report.job_id is None}
        absent |= added | moved
        has_minimum = len(groups) >= settings.min_replicas
        if not absent or (has_minimum and state.recovery.allows_new_job and is_empty_disk(state)):
            return describe_layout_tie(state) or store.find_new_job_obstacle(state)
        advice = (
            ", or for `epochfence recover --new-job`"
            if has_minimum and is_empty_disk(state)
            else ""
        )
        if moved:
            finders = [g for g, report in reports.items() if report.stored_group in moved]
            return (
                f"no reporting group remembers a job, but the machines of {format_groups(finders)} "
                f"store one of {format_groups(moved)}; waiting for each member to start on the "
                f"machine with its directory{advice}"
            )
        if added:
            return (
                "no reporting group remembers a job, but their launcher or data directory has a "
                f"job of {format_groups(added)}; waiting for {format_groups(absent)}{advice}; a "
                f"new job of that size needs a service with --groups {max(added) + 1}"
            )
        return (
            f"no reporting group remembers a job, and a new job starts only once every group "
            f"has reported; waiting for {format_groups(absent)}{advice}"
        )
    if conflict := ancestry.review_conflict(state, epoch, _get_all_reports(state)):
        return conflict
    commit = find_newest_commit(state, epoch)
    records: list[EpochRecord | Configuration] = [epoch, *proposals]
    for record in (*records, *get_predecessors(epoch, commit)):
        if missing := find_missing_reports(
            state.create_quorum_view(), record, epoch, groups, commit
        ):
            return f"a history newer than epoch {epoch.number} may exist: {missing}"
    has_witness = any(report.knows_saved_step for report in _get_all_reports(state))
    if has_witness and commit is None and _may_replace_step_zero(state, epoch):
        awaited = f"; waiting for {format_groups(absent)}" if absent else ""
        return f"a process has heard of a saved step that no reporting disk records{awaited}"
    return None


def _create_job(state: JobState, proposals: list[EpochRecord]) -> JobRecord:
    layouts = choose_layouts(state)
    # A first epoch may have started unnoticed, so its service's log and some disks have its job id.
    first = max(
        (p for p in proposals if p.base_commit is None), key=lambda p: p.order, default=None
    )
    job_id = first.job.job_id if first else f"{state.term.service_id:016x}"
    if state.recovery.allows_new_job and is_empty_disk(state):
        # An absent group may hold steps under an earlier id. A new id keeps it from being healed.
        job_id = f"{state.term.service_id ^ state.term.counter:016x}"
    return JobRecord(job_id, state.settings.group_count, state.settings.min_replicas, layouts)


def _adopt_size(state: JobState, job: JobRecord) -> None:
    state.adopt_size(job)
    options = state.options
    if (job.group_count, job.min_replicas) != (options.group_count, options.min_replicas):
        state.add_notice(
            f"job {job.full_id} continues with its recorded groups={job.group_count} and "
            f"min_replicas={job.min_replicas}, not with this service's --groups "
            f"{options.group_count} --min-replicas {options.min_replicas}; "
            "`epochfence resize` changes them",
            is_warning=True,
        )


def _adopt_history(state: JobState, head: JobHead) -> None:
    epoch, commit, newer, revision, adopted = head
    assert epoch is not None
    reports = {
        group: report
        for group, report in state.recovery.reports.items()
        if is_same_history(report.membership.epoch, epoch.job)
    }
    if epoch != state.epoch:
        if epoch.job.log_id == (record := state.history.term_record).log_id != 0:
            # This log is an old copy of the one that proposed `epoch`.
            state.history.set_term_record(record := replace(record, log_id=state.term.service_id))
            state.append_record(record)
        # P4 holds in this log too: the newer epoch already ended these transfers.
        transfers.abort_all_transfers(state, f"epoch {epoch.number} was recovered")
        state.append_record(epoch)
    state.history.set_revision(revision)
    state.attempt.start_attempt(max(state.attempt.number, revision.attempt if revision else 0))
    if commit and commit != state.commit:
        state.append_record(commit)
    state.history.recover_epoch(epoch, commit, newer, state.now)
    state.checkpoints.adopt_checkpoint(commit.checkpoint if commit else None, needs_repair=True)
    state.checkpoints.record_holders(epoch.holders)
    restore_points.recover_points(state, epoch, _get_all_reports(state))
    if (job := job_head.derive_job(epoch, commit)) != epoch.job:
        state.history.configure_job(job)
        state.change.add_cause("a run without steps has changed the job's settings")
    _adopt_size(state, job)
    if adopted and not has_proposing_log(state.create_quorum_view(), epoch):
        claims = tuple(replace(claim, is_log_missing=True) for claim in adopted.claims)
        adopted = replace(adopted, claims=claims)
    state.history.adopt_step(adopted)
    for group_id, report in reports.items():
        apply_evidence(state, group_id, report)
        if knows_epoch(report, epoch) and report.attempt is not None:
            state.attempt.start_attempt(max(state.attempt.number, report.attempt))
    for group_id in epoch.groups:
        state.groups[group_id].resume_membership()


def _apply_epoch_end(state: JobState, report: Report) -> None:
    """Drop the claim that `find_adopted_step` would not have created with `report`."""
    epoch, adopted = state.epoch, state.adopted
    if not (epoch and adopted and adopted.claims):
        return
    is_known = is_same_history(report.membership.epoch, epoch.job)
    if is_known and has_epoch_end(report.progress, epoch, state.saved_step):
        carried = find_adopted_step(epoch, state.saved_step, [report.progress], None)
        claims = tuple(claim for claim in adopted.claims if claim.epoch != epoch.number)
        state.history.adopt_step(replace(carried, claims=claims) if carried else None)


def apply_evidence(state: JobState, group: int, report: Report) -> None:
    """Confirm the claims that `report` supports, and drop those that it contradicts."""
    assert state.job is not None
    _apply_epoch_end(state, report)
    if state.adopted:
        evidence = (group, report, _iter_all_reports(state))
        state.history.adopt_step(
            apply_disk_evidence(state.adopted, state.job, state.epoch, *evidence)
        )


def _lacks_step_zero(report: Report, claim: Claim, value: StepValue) -> bool:
    """An acknowledgement of an earlier epoch's abandoned step 0 is none of `value`."""
    acknowledgement = report.progress.acknowledgement
    if acknowledgement is None or report.membership.first_epoch > claim.epoch:
        return True
    return acknowledgement.epoch < claim.epoch and acknowledgement.value != value


def is_step_zero_refuted(state: JobState, claim: Claim) -> bool:
    """Return whether more groups lack the acknowledgement than can have lost their disks.

    One empty disk refutes nothing, and all disks are empty until their first epoch.
    """
    assert state.epoch is not None and state.adopted is not None
    lacking = {
        group
        for group in claim.groups
        if (report := state.recovery.reports.get(group))
        and _lacks_step_zero(report, claim, state.adopted.value)
    }
    holders = state.epoch.holders if claim.epoch == state.epoch.number else claim.groups
    damaged = _find_damaged_groups(state, holders) if claim.epoch == state.epoch.number else ()
    return len(lacking.union(damaged)) >= STRIPE_COPY_COUNT or lacking.issuperset(holders)


def _find_damaged_groups(state: JobState, holders: tuple[int, ...]) -> list[int]:
    """Return the `holders` that have lost one rank's disk, once a copy of step 0 has failed."""
    snapshot = state.adopted.value.snapshot if state.adopted else None
    if snapshot is None or all(group.heal.failed_snapshot != snapshot for group in state.groups):
        return []
    # The ranks of a leader that was a member may have joined it before the first epoch.
    reports = state.recovery.reports.items()
    return [g for g, r in reports if g in holders and r.has_empty_rank and not r.was_member]


def _is_update_refuted(state: JobState, claim: Claim) -> bool:
    assert state.epoch is not None
    step, reports = state.saved_step + 1, state.recovery.reports
    return is_update_refuted(claim, step, state.epoch, reports, has_spares=state.has_pool)


def review_claims(state: JobState) -> None:
    """Drop the claims on the adopted step that the reports refute together."""
    if not (state.adopted and state.adopted.claims):
        return
    # A recovery answers all reports in a row, and each review scans all of them.
    position = (state.epoch_number, state.saved_step)
    if state.commit and state.recovery.reviewed_claims == (*position, state.adopted.claims):
        return
    is_refuted = _is_update_refuted if state.commit else is_step_zero_refuted
    claims = tuple(claim for claim in state.adopted.claims if not is_refuted(state, claim))
    state.history.adopt_step(replace(state.adopted, claims=claims))
    state.recovery.record_review(*position, claims)


def review_job_id(state: JobState) -> None:
    """Give a job without a commit a new id, if its lost disks may have saved steps."""
    epoch, job = state.epoch, state.job
    if epoch is None or job is None or state.commit or job.id_offset != epoch.job.id_offset:
        return
    if has_lost_quorum(state.create_quorum_view(), epoch):
        state.history.configure_job(assign_new_id(state, job))
        state.change.add_cause("too few disks remember the start of the job")


def review_copied_disks(state: JobState) -> None:
    """Give a job a new id before it continues on copies whose originals could form an epoch.

    Such a job may have been moved, or restored from a backup. Only the latter repeats steps, but
    the reports of both are equal.
    """
    epoch, job, reports = state.epoch, state.job, state.recovery.reports
    if epoch is None or job is None or job.id_offset != epoch.job.id_offset or state.get_members():
        return
    group_count = max(job.group_count, epoch.job.group_count)
    copies = [
        group
        for group, report in reports.items()
        if group < group_count and report.has_copied_files and not report.has_current_disk
    ]
    if len(copies) >= epoch.job.min_replicas:
        state.history.configure_job(job := assign_new_id(state, job))
        text = (
            f"job {epoch.job.full_id} continues as job {job.full_id} from saved step "
            f"{state.saved_step}, since the data directories of {format_groups(copies)} are "
            "copies; any later step of their originals is abandoned"
        )
        state.change.add_cause("the data directories are copies")
        state.add_incident("forced_recovery", text, delays_step=False)
        state.add_notice(text, is_warning=True)


def _delay_cold_start(state: JobState, disks: JobHead, reporters: set[int]) -> bool:
    """Return whether to wait for the absent groups although `reporters` are a proof.

    A proof tolerates one old disk. A rerun on the machines of an earlier run has many. The
    reporters already heal during the wait, in `provisional_heals`.
    """
    recovery, epoch = state.recovery, disks.epoch
    if epoch is None:
        return False
    group_count = epoch.job.group_count
    if group_count < STRIPE_COPY_COUNT and not (epoch.job.resize_epoch or recovery.is_exclusive):
        group_count = max(group_count, state.options.group_count)  # Its growth needs this option.
    if epoch.job.min_replicas == group_count:
        return False  # No epoch starts without them.
    absent = set(range(group_count)) - reporters
    if not absent or any(recovery.reports[group].has_current_disk for group in reporters):
        return False
    deadline = recovery.cold_start_deadline or state.now + COLD_START_SECONDS
    if state.has_reached(deadline):
        if deadline >= state.started_at + COLD_START_SECONDS:  # It may be an earlier term's.
            recovery.record_timed_out_groups(absent)
        return False
    reason = (
        "all reporting groups have restarted, and may have the directories of an earlier run; "
        f"waiting for {format_groups(absent)} for up to {COLD_START_SECONDS:g} s"
    )
    recovery.delay_until(deadline, f"{reason}, or for {FORCE_COMMAND}", disks)
    return True


def read_disk_history(state: JobState) -> JobHead:
    return job_head.derive_head(
        find_newest_epoch(state), _get_all_reports(state), _list_logs(state)
    )


def _find_missing_history(state: JobState, disks: JobHead, groups: set[int]) -> str | None:
    missing_proof = _find_missing_proof(state, disks.epoch, disks.proposals, groups)
    return resuming.describe_obstacle(state, disks, groups, missing_proof)


def _find_obstacle(state: JobState, disks: JobHead, groups: set[int]) -> str | None:
    state.store.set_awaited(False)
    missing = _find_missing_history(state, disks, groups)
    missing = missing or witness.find_missing_claim(state, disks.epoch, disks.proposals, groups)
    return missing or resuming.find_missing_index(state, disks, groups)


def try_recover(state: JobState) -> bool:
    """Adopt the newest history if the reports prove it, or the operator forces it."""
    if state.recovery.is_delayed and state.has_reached(state.recovery.cold_start_deadline or 0.0):
        state.recovery.evidence.request_review()
    if (deadline := state.recovery.index_deadline) and state.has_reached(deadline):
        state.recovery.set_index_deadline(None)
        state.recovery.evidence.request_review()
    reporters = state.recovery.evidence.take_changed_reporters(state.now)
    confirmations = state.recovery.evidence.take_confirmed_groups()
    if reporters is None and not confirmations and not state.recovery.is_forced:
        return False
    disks = read_disk_history(state)
    epoch, newer = disks.epoch, disks.proposals
    store.select_store(state, epoch.job if epoch else None, [epoch, *newer] if epoch else [])
    groups = {group.id for group in state.groups if group.has_reported}
    upload = resuming.select_upload(state, disks, groups)
    if upload and _find_missing_history(state, disks, groups):
        if resuming.claim_store(state, upload):
            resuming.recover_from_upload(state, upload, disks)
        return state.is_recovered
    if epoch is None and state.recovery.is_forced and (text := store.find_new_job_obstacle(state)):
        state.recovery.wait_for_proof(text)
        return False
    has_proof = False
    for groups in confirmations:
        missing_proof = _find_obstacle(state, disks, groups)
        has_proof |= missing_proof is None
        state.recovery.wait_for_proof(missing_proof or state.recovery.reason)
    if not (has_proof or state.recovery.is_forced):
        if reporters is not None:
            missing_proof = _find_obstacle(state, disks, reporters)
            state.recovery.wait_for_proof(
                missing_proof or f"waiting for {format_groups(reporters)} to confirm their reports"
            )
            conflict = ancestry.get_open_conflict(state, epoch)
            if conflict or not (missing_proof or _delay_cold_start(state, disks, reporters)):
                round_number = state.recovery.evidence.start_round(state.now)
                request = ConfirmReport(round_number, conflict=conflict)
                state.send_message(state.groups, request)
                state.send_to_voters(request)
        return False

    state.recovery.mark_complete(state.now)
    state.history.reserve_epoch_numbers(
        (epoch, *job_head.list_proposals(epoch, _get_all_reports(state)))
    )
    if epoch is None:
        state.history.configure_job(store.configure_new_job(state, _create_job(state, newer)))
        state.change.add_cause("job started")
        return True
    _adopt_history(state, disks)
    if state.recovery.is_forced:
        start_generation(state)
    elif newer:
        state.change.add_cause("an earlier term left an epoch change unfinished")
    review_job_id(state)
    state.add_notice(f"recovered epoch {epoch.number} at saved step {state.saved_step}")
    return True


def _get_logged_step(state: JobState) -> int:
    commit = state.history.logged_commit
    return commit.value.step if commit else NO_STEP


def find_newer_history(state: JobState, report: Report) -> str | None:
    """Name the record of a late `report` with which the recovery must be repeated."""
    job, epoch = state.job, state.epoch
    if job is None or not state.is_recovered:
        return None

    def is_newer(record: EpochRecord) -> bool:
        is_of_other_term = record.job.job_id == job.job_id and record.term != state.term
        return is_of_other_term and (epoch is None or record.order > epoch.order)

    known, commit = report.membership.epoch, report.progress.commit
    if known and is_newer(known):
        return f"epoch {known.number}"
    if epoch is None:
        # A job that has no epoch yet yields to a stored one, once for each job id.
        known_ids = {None, job.job_id, *(each.job_id for each in _get_all_reports(state))}
        if report.job_id not in known_ids and not state.recovery.allows_new_job:
            return f"job {report.job_id}"
        return "no job and has another layout" if is_vote_contested(state, report) else None
    if (
        commit
        and commit.value.step > _get_logged_step(state)
        and is_in_history(commit, known, epoch)
    ):
        return f"saved step {commit.value.step}"
    if _has_newer_revision(state, report):
        return f"a newer schedule of epoch {epoch.number}"
    if state.recovery.is_forced:
        return None  # The remaining cases only call for a proof, which the operator has waived.
    if lost := ancestry.find_lost_commit(report, epoch):
        return f"saved step {lost.value.step} of another history"
    is_witness = report.knows_saved_step and not (state.commit or report.progress.acknowledgement)
    if is_witness and _may_replace_step_zero(state, epoch):
        return "a saved step"
    for proposal in filter(is_newer, report.membership.proposals):
        is_known = proposal in state.history.unresolved_proposals
        if not (
            is_known or job_head.is_proposal_obsolete(proposal, epoch, state.history.logged_commit)
        ):
            return f"a proposal of epoch {proposal.number}"
    return None


def record_pool_machine(state: JobState, report: MachineReport) -> None:
    """A machine without a position starts no group, but its job id shows that a job exists."""
    state.mark_pool()
    job_id, recovery = report.record.job_id, state.recovery
    if job_id is None or (state.is_recovered and state.epoch):
        return
    is_waived = recovery.allows_new_job or recovery.is_forced
    if state.job and job_id not in (state.job.job_id, *recovery.pool_jobs) and not is_waived:
        state.add_notice(f"{report.host} remembers job {job_id}, so the recovery is repeated")
        state.store.require_term(state.term)
        state.request_advance()
    recovery.record_pool_machine(job_id, report.host, has_disk=bool(report.record.recorded_epochs))


def find_conflict(state: JobState, group: int, report: Report) -> str | None:
    """Return why `group` cannot join: a forced recovery has left it ahead of the job."""
    assert state.job is not None
    commit = report.progress.commit
    if commit and commit.epoch < state.job.fork_epoch:
        commit = None  # A rollback has kept or abandoned it.
    step = commit.value.step if commit else NO_STEP
    if report.epoch_number <= state.epoch_number and step <= _get_logged_step(state):
        return None
    return (
        f"group {group} remembers epoch {report.epoch_number} and saved step "
        f"{step if commit else None}, but the job was recovered without it and is at epoch "
        f"{state.epoch_number}, step {state.saved_step}; export or move away its data directory"
    )

"""Records an epoch's ancestors, and stalls a recovery whose records show two histories."""

from msgspec.structs import replace

from epochfence.protocol.records import NO_STEP, CommitRecord, Conflict, EpochEnd, EpochRecord, Term
from epochfence.protocol.service_messages import Report
from epochfence.quorum.epochs.quorums import FORCE_COMMAND
from epochfence.quorum.state import Counter, JobState, format_groups
from epochfence.recovery.ancestry import find_diverged_commit, is_ancestor

MAX_TERM_ENDS = 64
MAX_EPOCH_ENDS = 64
RESTORE_ADVICE = (
    "if the groups were restored from a backup, restart this service with an empty data directory"
)


def list_term_ends(state: JobState) -> tuple[tuple[Term, int], ...]:
    """Return `term_ends` for the next epoch."""
    previous, head = state.epoch, state.adopted or state.commit
    if previous is None or head is None:
        return ((Term(), NO_STEP),)
    ends = previous.term_ends
    if previous.term != state.term:
        ends += ((previous.term, head.value.step),)
    terms: dict[int, Term] = {}
    for term, step in ends:
        terms.setdefault(min(step, head.value.step), term)
    return tuple((term, step) for step, term in terms.items())[-MAX_TERM_ENDS:]


def list_epoch_ends(state: JobState, group_ids: tuple[int, ...]) -> tuple[EpochEnd, ...]:
    """Return `epoch_ends` for the next epoch, whose members are `group_ids`."""
    previous, commit = state.epoch, state.history.logged_commit
    if previous is None:
        return ()
    ends = previous.epoch_ends if len(previous.groups) < previous.job.group_count else ()
    if commit and commit.epoch == previous.number and set(previous.groups) - set(group_ids):
        ends += (EpochEnd(previous.term, previous.number, commit.value.step),)
    return ends[-MAX_EPOCH_ENDS:]


def find_lost_commit(report: Report, epoch: EpochRecord) -> CommitRecord | None:
    return find_diverged_commit(report.progress.commit, report.membership.epoch, epoch)


def _has_diverged_log(state: JobState, epoch: EpochRecord, logged: Conflict) -> bool:
    commit, known = state.commit, state.epoch
    if commit and known and known.job.generation < epoch.job.generation:
        # This process may have saved its steps after the operator's decision.
        has_saved_steps = state.counters[Counter.COMMITS] > 0 or logged.has_diverged_log
        return has_saved_steps and not is_ancestor(commit, known, epoch)
    return find_diverged_commit(commit, known, epoch) is not None


def _update_conflict(state: JobState, epoch: EpochRecord) -> Conflict:
    """Log each change. A group's entry lasts until its next report, or a forced recovery."""
    record, job_id, generation = state.history.term_record, epoch.job.job_id, epoch.job.generation
    logged, reports = record.conflict, state.recovery.get_latest_reports()
    if logged is None or (logged.job_id, logged.generation) != (job_id, generation):
        logged = Conflict(generation, {}, has_diverged_log=False, job_id=job_id)
    steps = {group: step for group, step in logged.group_steps.items() if group not in reports}
    steps |= {
        group: commit.value.step
        for group, report in reports.items()
        if (commit := find_lost_commit(report, epoch))
    }
    conflict = Conflict(generation, steps, _has_diverged_log(state, epoch, logged), job_id)
    if conflict != logged:
        state.history.set_term_record(record := replace(record, conflict=conflict))
        state.append_record(record)
    return conflict


def _find_unreported_change(epoch: EpochRecord, known: list[EpochRecord]) -> str | None:
    """Name the rollback or forced recovery in the history of `epoch` that `known` lacks."""
    if known and not any(each.job.generation == epoch.job.generation for each in known):
        return "a forced recovery"
    if known and (fork := epoch.job.fork) and not any(each.job.fork == fork for each in known):
        return f"a rollback to step {fork.step}"
    return None


def review_conflict(state: JobState, epoch: EpochRecord, reports: list[Report]) -> str | None:
    """Return why continuing from `epoch`, the newest one, would discard saved steps."""
    known = [
        record
        for report in reports
        for record in (report.membership.epoch, *report.membership.proposals)
        if record and record.job.job_id == epoch.job.job_id
    ]
    if change := _find_unreported_change(epoch, known):
        return (
            f"two histories conflict: this service's log has {change}, which no reporting group "
            f"has synced; {RESTORE_ADVICE}; otherwise waiting for "
            f"{format_groups(epoch.groups)} with their current data directories, or for "
            f"{FORCE_COMMAND}, which continues the history of that log"
        )
    conflict = _update_conflict(state, epoch)
    steps = conflict.group_steps
    holders = [f"{format_groups(steps)} (up to step {max(steps.values())})"] if steps else []
    if conflict.has_diverged_log:
        holders.append(f"this service (up to step {state.saved_step})")
    if not holders:
        return None
    is_reported = any(record.order == epoch.order for record in known)
    advice = (
        "to keep them, stop the job, and move away the data directories of that epoch's groups "
        "and service"
        if is_reported
        else f"only this service's log has that epoch, so {RESTORE_ADVICE}"
    )
    return (
        f"two histories conflict: epoch {epoch.number} of {format_groups(epoch.groups)} lacks "
        f"saved steps of {' and '.join(holders)}; {FORCE_COMMAND} abandons those steps; {advice}"
    )

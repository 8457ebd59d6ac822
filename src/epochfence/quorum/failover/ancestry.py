"""Records an epoch's ancestors, and stalls a recovery whose records show two histories."""

from collections.abc import Container, Iterable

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


def _has_diverged_log(state: JobState, epoch: EpochRecord, *, was_diverged: bool) -> bool:
    commit, known = state.commit, state.epoch
    if commit and known and known.job.generation < epoch.job.generation:
        # This process may have saved its steps after the operator's decision.
        has_saved_steps = state.counters[Counter.COMMITS] > 0 or was_diverged
        return has_saved_steps and not is_ancestor(commit, known, epoch)
    return find_diverged_commit(commit, known, epoch) is not None


def _list_known_conflicts(state: JobState, epoch: EpochRecord) -> list[Conflict]:
    """Return the logged conflict, and the synced ones that no later epoch has ended."""
    synced = (report.membership.conflict for report in state.recovery.get_latest_reports().values())
    conflicts = [state.history.term_record.conflict]
    conflicts += (each for each in synced if each and (each.epoch_order or ()) >= epoch.order)
    key = (epoch.job.job_id, epoch.job.generation)
    return [each for each in conflicts if each and (each.job_id, each.generation) == key]


def _merge_absent_groups(
    steps: Iterable[dict[int, int]], reporters: Container[int]
) -> dict[int, int]:
    return {group: step for each in steps for group, step in each.items() if group not in reporters}


def _derive_conflict(state: JobState, epoch: EpochRecord) -> Conflict | None:
    """A group's entry lasts until its next report, or a forced recovery."""
    known, reports = _list_known_conflicts(state, epoch), state.recovery.get_latest_reports()
    newer = [each for each in known if (each.epoch_order or ()) > epoch.order]
    if absent := _merge_absent_groups((each.epoch_group_steps for each in newer), reports):
        # The groups with the newer epoch are absent, so `epoch` only looks like the newest one.
        return replace(
            max(newer, key=lambda each: each.epoch_order or ()), epoch_group_steps=absent
        )
    known = [each for each in known if (each.epoch_order or ()) <= epoch.order]
    steps = _merge_absent_groups((each.group_steps for each in known), reports) | {
        group: commit.value.step
        for group, report in reports.items()
        if (commit := find_lost_commit(report, epoch))
    }
    logged = state.history.term_record.conflict
    was_diverged = logged is not None and logged.has_diverged_log and logged in known
    has_diverged_log = _has_diverged_log(state, epoch, was_diverged=was_diverged)
    if not (steps or has_diverged_log):
        return None
    epoch_steps = _merge_absent_groups((each.epoch_group_steps for each in known), reports) | {
        group: report.progress.commit.value.step if report.progress.commit else NO_STEP
        for group, report in reports.items()
        if report.membership.epoch and report.membership.epoch.order == epoch.order
    }
    job = epoch.job
    return Conflict(job.generation, steps, has_diverged_log, job.job_id, epoch.order, epoch_steps)


def _update_conflict(state: JobState, epoch: EpochRecord) -> Conflict | None:
    record, conflict = state.history.term_record, _derive_conflict(state, epoch)
    # The first report may be of an earlier generation, which must not erase the logged conflict.
    if conflict != record.conflict and (
        conflict or record.conflict in _list_known_conflicts(state, epoch)
    ):
        state.history.set_term_record(record := replace(record, conflict=conflict))
        state.append_record(record)
    return conflict


def get_open_conflict(state: JobState, epoch: EpochRecord | None) -> Conflict | None:
    """Return what the reporting groups sync, so that the loss of the log does not end the stall."""
    conflict = state.history.term_record.conflict
    if not (conflict and epoch and conflict.epoch_order):
        return None
    is_current = (conflict.job_id, conflict.generation) == (epoch.job.job_id, epoch.job.generation)
    return conflict if is_current else None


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
        if state.epoch is None or state.epoch.order != epoch.order:
            return (
                f"two histories conflict: the index in {state.store.view.url} has {change}, which "
                f"no reporting group has synced; waiting for {format_groups(epoch.groups)} with "
                f"their current data directories, or for {FORCE_COMMAND}, which continues from the "
                "store, or from the disks if the service has another --checkpoint-url"
            )
        return (
            f"two histories conflict: this service's log has {change}, which no reporting group "
            f"has synced; {RESTORE_ADVICE}; otherwise waiting for "
            f"{format_groups(epoch.groups)} with their current data directories, or for "
            f"{FORCE_COMMAND}, which continues the history of that log"
        )
    if (conflict := _update_conflict(state, epoch)) is None:
        return None
    if (conflict.epoch_order or ()) > epoch.order:
        absent = conflict.epoch_group_steps
        return (
            f"two histories conflict: epoch {epoch.number} lacks saved steps of the absent "
            f"{format_groups(absent)} (up to step {max(absent.values())}); waiting for their next "
            f"report, or for {FORCE_COMMAND}, which abandons those steps"
        )
    steps = conflict.group_steps
    holders = [f"{format_groups(steps)} (up to step {max(steps.values())})"] if steps else []
    if conflict.has_diverged_log:
        holders.append(f"this service (up to step {state.saved_step})")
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

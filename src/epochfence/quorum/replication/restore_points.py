"""Retains a few checkpoints for rollbacks, and keeps three copies of their chunks."""

from collections.abc import Iterable

from msgspec.structs import replace

from epochfence.protocol.records import (
    NO_STEP,
    STRIPE_COPY_COUNT,
    CommitRecord,
    EpochRecord,
    RestorePoint,
    RestorePoints,
)
from epochfence.protocol.schedule import truncate_schedule
from epochfence.protocol.service_messages import CopyCheckpoint, Report, StripeCopied
from epochfence.quorum.state import Group, JobState

REVIEW_SECONDS = 0.5
ABSENCE_SECONDS = 60.0
"""A holder that returns sooner copies its own stripe. After that, all holders copy new ones."""
HEALING_ABSENCE_SECONDS = 300.0
"""The same for a holder that is healing. New stripes would slow both its heal and the steps."""


def publish_points(
    state: JobState, points: Iterable[RestorePoint], deleted_step: int = NO_STEP
) -> None:
    """Have every group sync the list, since the service's disk may be lost."""
    assert state.epoch is not None
    table, history_key = state.restore_points, state.epoch.job.history_key
    if table.record.history_key == history_key and table.record.deleted_step is not None:
        deleted_step = max(deleted_step, table.record.deleted_step)
    version = (state.term, table.record.version[1] + 1)
    table.set_record(RestorePoints(history_key, version, tuple(points), deleted_step))
    state.send_message(state.groups, table.record)


def _merge_records(state: JobState, records: list[RestorePoints]) -> RestorePoints:
    """Return the union of the lists with the first one's history, less the recorded deletions."""
    current = (record for record in records if record.history_key == records[0].history_key)
    ordered = sorted(current, key=lambda record: record.version)
    deleted_step, by_step = NO_STEP, dict[int, RestorePoint]()
    for record in ordered:
        if (floor := record.deleted_step) is None:
            floor = record.points[0].step - 1 if record.points else max(by_step, default=NO_STEP)
        deleted_step = max(deleted_step, floor)
        by_step.update((point.step, point) for point in record.points)
    # A forced recovery may continue from an earlier step.
    last_step = commit.value.step if (commit := state.history.logged_commit) else NO_STEP
    points = tuple(by_step[step] for step in sorted(by_step) if deleted_step < step <= last_step)
    return replace(ordered[-1], points=points, deleted_step=deleted_step)


def recover_points(state: JobState, epoch: EpochRecord, reports: Iterable[Report]) -> None:
    records = [
        RestorePoints(epoch.job.history_key, points=epoch.restore_points, deleted_step=NO_STEP)
    ]
    records += (report.membership.restore_points for report in reports)
    state.restore_points.set_record(_merge_records(state, records))


def recover_reported_points(state: JobState) -> None:
    """In a resume from an upload, the points that no remaining disk lists are lost."""
    assert state.epoch is not None
    records = [RestorePoints(state.epoch.job.history_key, deleted_step=NO_STEP)]
    disks = (report.membership for report in state.recovery.reports.values())
    records += (disk.restore_points for disk in disks if disk.has_participated)
    state.restore_points.set_record(_merge_records(state, records))


def synchronize_points(state: JobState, group: Group, reported: RestorePoints) -> None:
    """A group that reports after the recovery may know points that the others do not."""
    table = state.restore_points
    table.reset_backoffs(state.now)
    if reported == table.record:
        return
    merged = _merge_records(state, [table.record, reported])
    if merged.points != table.points:
        assert merged.deleted_step is not None
        publish_points(state, merged.points, merged.deleted_step)
    else:
        state.send_message([group], table.record)


def start_epoch(state: JobState, epoch: EpochRecord) -> None:
    state.restore_points.schedule_review(state.now + REVIEW_SECONDS)
    state.restore_points.reset_backoffs(state.now)
    if epoch.base_commit and epoch.job.history_key != state.restore_points.record.history_key:
        publish_points(state, epoch.restore_points)


def describe_head(state: JobState, holders: tuple[int, ...]) -> RestorePoint | None:
    """Return the restore point of a checkpoint of the head, if one is due.

    The gaps double up to `retention_interval`, so that a young job has both old and recent ones.
    """
    assert state.commit is not None
    commit, now = state.commit, state.now + state.clock_offset
    if points := state.restore_points.points[-2:]:
        gap_seconds = min(state.settings.retention_interval, 2 * (points[-1].time - points[0].time))
        if state.settings.retained_checkpoints == 1:
            gap_seconds = state.settings.retention_interval
        if commit.value.step <= points[-1].step or abs(now - points[-1].time) < gap_seconds:
            return None
    return RestorePoint(
        CommitRecord(commit.value, commit.epoch, commit.attempt, commit.value.snapshot),
        truncate_schedule(state.schedule, commit.value.step + 1),
        holders,
        now,
    )


def add_candidate(state: JobState) -> None:
    table = state.restore_points
    # A new point could evict the one that a rollback is about to load.
    if table.candidate and state.settings.retained_checkpoints and not state.is_rollback_pending:
        _keep_newest(state, (*table.points, table.candidate), state.settings.retained_checkpoints)
        table.verify_holders(table.candidate.step, table.candidate_holders)


def _keep_newest(state: JobState, points: Iterable[RestorePoint], count: int) -> None:
    by_step = {point.step: point for point in points}
    steps, excess = sorted(by_step), max(0, len(by_step) - count)
    deleted_step = max(steps[:excess], default=NO_STEP)
    publish_points(state, map(by_step.__getitem__, steps[excess:]), deleted_step)


def evict_stripes(
    state: JobState, point: RestorePoint, group: Group, full_groups: set[int]
) -> None:
    """Delete the stripes of `full_groups`, and `point` itself once a chunk may have no copy."""
    table, subject = state.restore_points, f"the retained checkpoint of step {point.step}"
    table.record_eviction(point.step, full_groups)
    evicted = table.evicted_holders[point.step].intersection(point.holders)
    if len(evicted) < min(STRIPE_COPY_COUNT, len(point.holders)):
        subject = f"its stripe of {subject}"
    elif point.step > table.points[0].step:  # A deletion would include the older points.
        subject = f"its stripe of {subject}"
        _replace_point(state, replace(point, is_incomplete=True))
    else:
        publish_points(state, (each for each in table.points if each.step > point.step), point.step)
    state.add_notice(f"its disk is full, so {subject} is deleted", group, is_warning=True)


def _is_absence_expired(state: JobState, group: int) -> bool:
    if group >= state.settings.group_count or state.groups[group].departure.awaits_copies:
        return True
    timeout = HEALING_ABSENCE_SECONDS if state.groups[group].heal.snapshot else ABSENCE_SECONDS
    return state.now - state.restore_points.absent_since[group] > timeout


def _needs_other_holders(state: JobState, point: RestorePoint, holders: tuple[int, ...]) -> bool:
    absent_since = state.restore_points.absent_since
    return len(point.holders) < min(STRIPE_COPY_COUNT, len(holders)) or any(
        _is_absence_expired(state, group) for group in absent_since.keys() & point.holders
    )


def advance_repairs(state: JobState) -> None:
    table, epoch = state.restore_points, state.epoch
    is_stepping = state.commit is not None and state.commit.epoch == state.epoch_number
    if table.repair or state.now < table.review_at or state.change.causes or not is_stepping:
        return
    # The copies would delay the step that a recovery has held up.
    is_recovering = not state.history.commit_times
    if is_recovering and not state.has_reached(state.recovery.completed_at + REVIEW_SECONDS):
        return
    assert epoch is not None
    table.schedule_review(state.now + REVIEW_SECONDS)
    count = state.settings.retained_checkpoints
    if len(table.points) > count and not state.is_rollback_pending:
        _keep_newest(state, table.points, count)
    all_holders = {group for point in table.points for group in point.holders}
    table.record_absences(all_holders.difference(epoch.holders), state.now)
    for point in table.list_repair_order(state.now):
        writers = table.get_unverified_holders(point).intersection(epoch.holders)
        # An immediate copy would fill the disk that the eviction has freed.
        evicted = table.evicted_holders[point.step]
        writers -= {group for group in evicted if state.now < state.groups[group].disk.retry_at}
        if _needs_other_holders(state, point, epoch.holders):
            point, writers = replace(point, holders=epoch.holders), set(epoch.holders)
        groups = [state.groups[group] for group in sorted(writers)]
        if groups and all(group.has_reported for group in groups):
            others = (g for g in state.groups if state.is_responsive(g) and not g.is_member)
            message = CopyCheckpoint(
                table.start_repair(point, writers),
                point.commit.checkpoint,
                point.holders,
                state.get_directory(others),
                state.list_offers(),
            )
            state.send_message(groups, message)
            return


def handle_copied_stripe(state: JobState, group: Group, message: StripeCopied) -> None:
    table = state.restore_points
    if (repair := table.repair) is None or repair.repair_id != message.request_id:
        return
    step = repair.point.step
    if message.error:
        table.fail_repair(state.now)
        state.add_notice(f"cannot repair the checkpoint of step {step}: {message.error}", group)
        if message.is_data_missing:
            current = (point for point in table.points if point.step == step)
            _replace_point(state, replace(next(current, repair.point), is_incomplete=True))
        return
    repair.pending.discard(group.id)
    if repair.pending:
        return
    table.schedule_review(state.now)
    _replace_point(state, repaired := replace(repair.point, is_incomplete=False))
    if repaired in table.points:
        table.verify_holders(step, repair.groups)


def _replace_point(state: JobState, point: RestorePoint) -> None:
    previous = state.restore_points.points
    points = tuple(point if each.step == point.step else each for each in previous)
    if points != previous:
        publish_points(state, points)

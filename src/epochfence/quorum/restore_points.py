"""Retains a few checkpoints for rollbacks, and keeps three copies of their chunks."""

from collections.abc import Iterable

from msgspec.structs import replace

from epochfence.protocol.records import (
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
RETRY_SECONDS = 5.0
ABSENCE_SECONDS = 60.0
"""A holder that returns sooner copies its own stripe. After that, all holders copy new ones."""
HEALING_ABSENCE_SECONDS = 300.0
"""The same for a holder that is healing. New stripes would slow both its heal and the steps."""


def publish_points(state: JobState, points: Iterable[RestorePoint]) -> None:
    """Have every group sync the list, since the service's disk may be lost."""
    assert state.epoch is not None
    table, job = state.restore_points, state.epoch.job
    version = (state.term, table.record.version[1] + 1)
    table.set_record(RestorePoints(job.history_key, version, tuple(points)))
    state.send_message(state.groups, table.record)


def recover_points(state: JobState, epoch: EpochRecord, reports: Iterable[Report]) -> None:
    records = [RestorePoints(epoch.job.history_key, points=epoch.restore_points)]
    records += (report.membership.restore_points for report in reports)
    current = (record for record in records if record.history_key == epoch.job.history_key)
    newest = max(current, key=lambda record: record.version)
    # A forced recovery may continue from an earlier step.
    points = tuple(point for point in newest.points if point.step <= state.saved_step)
    state.restore_points.set_record(replace(newest, points=points))


def start_epoch(state: JobState, epoch: EpochRecord) -> None:
    state.restore_points.schedule_review(state.now + REVIEW_SECONDS)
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
        if commit.value.step <= points[-1].step or abs(now - points[-1].time) < gap_seconds:
            return None
    return RestorePoint(
        CommitRecord(commit.value, commit.epoch, commit.attempt, commit.value.snapshot),
        truncate_schedule(state.schedule, commit.value.step + 1),
        holders,
        now,
    )


def add_point(state: JobState, point: RestorePoint | None) -> None:
    # A new point could evict the one that a rollback is about to load.
    if point and (count := state.settings.retained_checkpoints) and not state.is_rollback_pending:
        publish_points(state, (*state.restore_points.points, point)[-count:])
        connected = (group for group in point.holders if state.groups[group].is_member)
        state.restore_points.verify_holders(point.step, connected)


def drop_points(state: JobState, reason: str) -> None:
    if points := state.restore_points.points:
        state.add_notice(f"{len(points)} retained checkpoints are deleted: {reason}")
        publish_points(state, ())


def _is_absence_expired(state: JobState, group: int) -> bool:
    if group >= state.settings.group_count:
        return True
    timeout = HEALING_ABSENCE_SECONDS if state.groups[group].heal.snapshot else ABSENCE_SECONDS
    return state.now - state.restore_points.absent_since[group] > timeout


def _needs_other_holders(state: JobState, point: RestorePoint, holders: tuple[int, ...]) -> bool:
    absent_since = state.restore_points.absent_since
    return len(point.holders) < min(STRIPE_COPY_COUNT, len(holders)) or any(
        _is_absence_expired(state, group) for group in absent_since.keys() & point.holders
    )


def _has_all_sources(state: JobState) -> bool:
    """A holder that a resize has removed may be restarting too."""
    absences = state.restore_points.absent_since.items()
    recent = (group for group, since in absences if state.now - since <= ABSENCE_SECONDS)
    return state.get_responsive_ids() >= {*range(state.settings.group_count), *recent}


def advance_repairs(state: JobState) -> None:
    table, epoch = state.restore_points, state.epoch
    is_stepping = state.commit is not None and state.commit.epoch == state.epoch_number
    if table.repair or state.now < table.review_at or state.change.causes or not is_stepping:
        return
    assert epoch is not None
    table.schedule_review(state.now + REVIEW_SECONDS)
    if (excess := len(table.points) - state.settings.retained_checkpoints) > 0:
        publish_points(state, table.points[excess:])
    all_holders = {group for point in table.points for group in point.holders}
    table.record_absences(all_holders.difference(epoch.holders), state.now)
    for point in table.list_repair_order():
        writers = table.get_unverified_holders(point).intersection(epoch.holders)
        if _needs_other_holders(state, point, epoch.holders):
            point, writers = replace(point, holders=epoch.holders), set(epoch.holders)
        groups = [state.groups[group] for group in sorted(writers)]
        if groups and all(group.has_reported for group in groups):
            others = (g for g in state.groups if state.is_responsive(g) and not g.is_member)
            message = CopyCheckpoint(
                table.start_repair(point, writers, _has_all_sources(state)),
                point.commit.checkpoint,
                point.holders,
                state.get_directory(others),
            )
            state.send_message(groups, message)
            return


def handle_copied_stripe(state: JobState, group: Group, message: StripeCopied) -> None:
    table = state.restore_points
    if (repair := table.repair) is None or repair.repair_id != message.request_id:
        return
    step = repair.point.step
    if message.error:
        table.fail_repair(state.now + RETRY_SECONDS)
        state.add_notice(f"cannot repair the checkpoint of step {step}: {message.error}", group)
        if message.is_data_missing and repair.has_all_sources:
            publish_points(state, (point for point in table.points if point.step != step))
        return
    repair.pending.discard(group.id)
    if repair.pending:
        return
    table.schedule_review(state.now)
    points = tuple(repair.point if point.step == step else point for point in table.points)
    if points != table.points:
        publish_points(state, points)
    if repair.point in points:
        table.verify_holders(step, repair.groups)

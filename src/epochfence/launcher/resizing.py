"""Decides which groups a launcher starts, given the job's recorded configuration."""

import logging
import time
from collections.abc import Collection
from contextlib import suppress
from os.path import exists
from pathlib import Path

from epochfence.errors import ConfigurationError
from epochfence.launcher.placement import Assignment, assign_groups, assign_members
from epochfence.launcher.settings import LauncherSettings
from epochfence.launcher.watcher import StatusWatcher
from epochfence.protocol.member_settings import (
    DEFAULT_DATA_DIRECTORY,
    get_default_directory,
    get_rank_directory,
)
from epochfence.protocol.records import MAX_GROUP_COUNT
from epochfence.protocol.status import LauncherStatus

logger = logging.getLogger(__name__)
GROWTH_WAIT_SECONDS = 4.0
"""A new term learns of a growth within this time, from the reports or the repeated command."""
MAX_RECOVERY_WAIT_SECONDS = 30.0
"""Bounds the wait of a launcher whose options contradict those of a new job."""


class _UnknownGroupError(ConfigurationError):
    pass


class _AddedGroupError(_UnknownGroupError):
    """The service knows none of the launcher's groups, so it can save steps without them."""


def assign_ranks(settings: LauncherSettings, group_count: int) -> list[Assignment]:
    if settings.groups:
        local_index = settings.position.local_index
        return assign_groups(settings.groups, group_count, settings.group_size, local_index)
    return assign_members(settings.position, group_count, settings.group_size)


class GroupSelection:
    """A file marks each released group, whose directory the job then no longer needs."""

    def __init__(self, settings: LauncherSettings, watcher: StatusWatcher) -> None:
        self._settings, self._watcher = settings, watcher
        self._directory = settings.data_directory or DEFAULT_DATA_DIRECTORY
        self.is_whole_job = False
        self.selected: set[int] = set()
        self._leaving: set[int] = set()
        self._wait_started_at: float | None = None
        self._wait_seconds = GROWTH_WAIT_SECONDS
        self._first_saved_step: int | None = None

    def _get_marker_path(self, group: int) -> Path:
        return self._directory / f"group-{group}" / "released"

    def _list_stored_groups(self) -> list[int]:
        if not any(self._directory.glob("group-*")):
            return []
        from epochfence.storage.group_directories import iter_stored_groups  # It imports numpy.

        return list(iter_stored_groups(self._directory))

    def _select_groups(self, assignments: list[Assignment]) -> list[Assignment]:
        for assignment in assignments:
            self.selected.add(assignment.group)
            with suppress(OSError):  # The member reports a failed disk.
                self._get_marker_path(assignment.group).unlink()
        return assignments

    def _assign_whole_groups(self, groups: Collection[int]) -> list[Assignment]:
        size = self._settings.group_size
        return self._select_groups([Assignment(g, range(size), g * size) for g in sorted(groups)])

    def select_initial_groups(self, status: LauncherStatus) -> list[Assignment] | None:
        """Return None while a later `status` may still have a growth that adds the groups."""
        try:
            return self._assign_initial_groups(status)
        except _UnknownGroupError as error:
            if self._wait_started_at is None:
                self._wait_started_at = time.monotonic()
                logger.warning("waiting for the service to learn of a resize: %s", error)
            elapsed_seconds = time.monotonic() - self._wait_started_at
            if status.has_epoch and status.stall_kind in ("recovering", "standby"):
                self._wait_seconds = elapsed_seconds + GROWTH_WAIT_SECONDS
            if isinstance(error, _AddedGroupError):
                if self._is_service_current(status) and elapsed_seconds > self._wait_seconds:
                    raise
            elif elapsed_seconds > min(self._wait_seconds, MAX_RECOVERY_WAIT_SECONDS):
                raise
            return None

    def _is_service_current(self, status: LauncherStatus) -> bool:
        """A recovering or superseded service may have missed a growth, but saves no step."""
        if status.saved_step is None or self._first_saved_step is None:
            self._first_saved_step = status.saved_step
            return False
        return status.has_run_ended or status.saved_step > self._first_saved_step

    def _assign_initial_groups(self, status: LauncherStatus) -> list[Assignment]:
        settings, count = self._settings, self._settings.group_count
        # A stored job may have grown, which a service without its log has yet to learn.
        is_new_job = not (status.has_epoch or self._watcher.credentials.find_job_id())
        is_alone = settings.position.count == 1 and not settings.groups
        if count and count > status.waiting_group_limit and is_new_job and is_alone:
            raise _UnknownGroupError(
                f"--groups={count}, but the quorum service has {status.group_count} groups"
            )
        if count not in (None, status.group_limit) and status.has_epoch and not settings.service:
            text = "--groups=%d, but job %s has %d groups; `epochfence resize` changes that"
            logger.warning(text, count, status.job_id, status.group_count)
        if is_alone and (settings.service or (count or status.group_count) >= status.group_count):
            assign_ranks(settings, status.group_count)  # Validates the position.
            self.is_whole_job = True
            # They have a history that the service has lost, or stripes that have not moved yet.
            stored = self._list_stored_groups() if settings.data_directory else ()
            surplus = [g for g in stored if g >= status.group_limit]
            unreleased = [g for g in surplus if not exists(self._get_marker_path(g))]
            return self.select_added_groups(status) + self._assign_whole_groups(unreleased)
        return self._select_groups(self._assign_part(status))

    def _is_stored(self, assignments: list[Assignment]) -> bool:
        root = self._settings.data_directory or get_default_directory(self._watcher.quorum)
        return all(
            exists(get_rank_directory(root, each.group, rank))
            for each in assignments
            for rank in each.ranks
        )

    def _divide_members(self, status: LauncherStatus) -> list[Assignment]:
        """The launcher count may be that of the job's size before a resize."""
        settings = self._settings
        count = settings.group_count or status.group_limit
        if not status.earlier_group_counts or settings.group_count in status.earlier_group_counts:
            return assign_ranks(settings, count)
        choices: dict[int, list[Assignment]] = {}
        for each in (count, *status.earlier_group_counts):
            with suppress(ConfigurationError):
                choices[each] = assign_ranks(settings, each)
        stored = {each: choice for each, choice in choices.items() if self._is_stored(choice)}
        if len(choices := stored or choices) > 1:
            member_counts = sorted(sum(len(a.ranks) for a in each) for each in choices.values())
            raise ConfigurationError(
                f"job {status.job_id} was resized, so each of {settings.position.count} launchers "
                f"could run {' or '.join(map(str, member_counts))} members; pass that number as "
                "--members-per-machine"
            )
        return next(iter(choices.values()), None) or assign_ranks(settings, count)

    def _assign_part(self, status: LauncherStatus) -> list[Assignment]:
        settings, assignments = self._settings, []
        if settings.groups or settings.position.count is None:
            candidates = assign_ranks(settings, settings.group_count or MAX_GROUP_COUNT)
        else:
            candidates = self._divide_members(status)
        has_known_group = any(each.group < status.waiting_group_limit for each in candidates)
        # The recovery may need the known groups, and the members of the others wait for it.
        is_needed = has_known_group and status.saved_step is None
        for assignment in candidates:
            group, marker_path = assignment.group, self._get_marker_path(assignment.group)
            if self._watcher.is_surplus(group) and exists(marker_path):
                logger.warning(
                    "group %d: not starting, since a resize has released it; to add it again, "
                    "start this launcher after `epochfence resize`",
                    group,
                )
            elif (
                is_needed
                or group < status.waiting_group_limit
                or group in self._list_stored_groups()
            ):
                assignments.append(assignment)
            else:
                subject = (
                    f"--group={group}" if settings.groups else f"this launcher's group {group}"
                )
                advice = "; to add groups, run `epochfence resize` first" * status.has_epoch
                error_type = _UnknownGroupError if has_known_group else _AddedGroupError
                raise error_type(f"{subject} is outside 0..{status.group_limit - 1}{advice}")
        return assignments

    def select_added_groups(self, status: LauncherStatus) -> list[Assignment]:
        """Return the groups that a launcher of the whole job has yet to start."""
        added = set(range(status.group_limit if self.is_whole_job else 0)) - self.selected
        if not status.has_epoch:
            # The limit is that of the service's options.
            added = {group for group in added if not exists(self._get_marker_path(group))}
        return self._assign_whole_groups(added)

    def record_releases(self, active: Collection[int], succeeded: Collection[int]) -> None:
        watcher = self._watcher
        for group in sorted(self.selected):
            if watcher.is_surplus(group):
                self._leaving.add(group)
            elif watcher.get_group_state(group) in ("training", "spare"):
                self._leaving.discard(group)
            if group in self._leaving and group not in active:
                self._leaving.remove(group)
                self.selected.remove(group)
                # The end of a run also releases groups whose stripes have not moved.
                is_training = "training" in watcher.get_all_states()
                if group in succeeded and is_training:
                    logger.info("group %d: released by a resize", group)
                    with suppress(OSError):
                        self._get_marker_path(group).touch()

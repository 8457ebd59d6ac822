"""Selects the groups of the position that the pool has given to this machine."""

from epochfence.launcher.placement import Assignment
from epochfence.launcher.resizing import GroupSelection
from epochfence.launcher.settings import LauncherSettings
from epochfence.launcher.watcher import StatusWatcher
from epochfence.protocol.pool import PoolShape
from epochfence.protocol.status import LauncherStatus


class PoolSelection(GroupSelection):
    def __init__(
        self, settings: LauncherSettings, watcher: StatusWatcher, shape: PoolShape
    ) -> None:
        super().__init__(settings, watcher)
        self._shape = shape
        self.position: int | None = None
        self.is_confirmed = False
        """The pool has answered this launcher."""
        self._has_started = False

    def set_position(self, position: int | None) -> None:
        """No member of the previous position may be running."""
        self.position, self.is_confirmed, self._has_started = position, True, False
        self.selected.clear()
        self._leaving.clear()

    @property
    def is_released(self) -> bool:
        """Return whether a resize has removed all groups of the position, and they have exited."""
        groups = () if self.position is None else self._shape.get_groups(self.position)
        is_idle = self._has_started and not self.selected
        return bool(groups) and is_idle and all(map(self._watcher.is_surplus, groups))

    def select_initial_groups(self, status: LauncherStatus) -> list[Assignment] | None:
        """Select nothing, since the position may change before its groups start."""
        return self._list_missing_groups(status) if self.is_confirmed else None

    def _is_needed(self, group: int, status: LauncherStatus) -> bool:
        """A group beyond the job's size may have a history or stripes that have not moved."""
        if group < status.group_limit:
            return True
        if self._has_started or self._get_marker_path(group).exists():
            return False
        return group in self._list_stored_groups()

    def _list_missing_groups(self, status: LauncherStatus) -> list[Assignment]:
        if self.position is None:
            return []
        groups, ranks = self._shape.get_groups(self.position), self._shape.get_ranks(self.position)
        offset = (self._settings.position.local_index or 0) * self._shape.members_per_machine
        return [
            Assignment(group, ranks, offset + index * len(ranks))
            for index, group in enumerate(groups)
            if group not in self.selected and self._is_needed(group, status)
        ]

    def select_added_groups(self, status: LauncherStatus) -> list[Assignment]:
        assignments = self._list_missing_groups(status)
        self._has_started = self.position is not None
        return self._select_groups(assignments)

"""Finds the changes of a preview or a trial that the step after it does not repeat.

An assignment under `if phase != last_phase` runs only in the first computation of its step. If that
is a preview or a trial, its end undoes the assignment, but not the program's change of the guard.
"""

from collections.abc import Collection

from epochfence.torch.checks.module_scan import ModuleScanner
from epochfence.torch.checks.variables import Variable


class UndoneChanges:
    """Create it before the first computation of a step, which has reset `reset_paths`."""

    def __init__(self, scanner: ModuleScanner, reset_paths: Collection[str]) -> None:
        self._scanner, self._reset_paths = scanner, reset_paths
        self._start_values = self._record_values(scanner.find_dirty_paths())
        self._undone_values: dict[str, list[Variable]] = {}

    def _record_values(self, paths: set[str]) -> dict[str, list[Variable]]:
        return {p: self._scanner.record_values([p]) for p in paths.difference(self._reset_paths)}

    def _list_unchanged_paths(self) -> set[str]:
        items = self._start_values.items()
        return {path for path, value in items if not any(each.is_changed() for each in value)}

    def record_changes(self) -> None:
        """Call this before the changes of the first computation are undone."""
        paths = self._scanner.find_dirty_paths() | self._start_values.keys()
        self._undone_values = self._record_values(paths - self._list_unchanged_paths())

    def begin_step(self) -> None:
        self._start_values = self._record_values(set(self._undone_values))

    def find_lost_paths(self) -> set[str]:
        """Return the attributes that the first computation has changed, and the step has not."""
        return self._list_unchanged_paths()

    def restore_values(self, paths: set[str]) -> None:
        for path in paths:
            for variable in self._undone_values[path]:
                variable.restore_value()

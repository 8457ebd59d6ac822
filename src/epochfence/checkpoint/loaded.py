"""The exports that this process has loaded, so that a Replica can tell what its state came from."""

import weakref
from collections.abc import Iterable
from dataclasses import dataclass

from epochfence.checkpoint.info import ExportInfo


@dataclass(frozen=True)
class LoadedExport:
    info: ExportInfo
    destinations: list[weakref.ref[object]]
    """The arrays or modules that it was loaded into."""

    def may_be_source_of(self, objects: Iterable[object]) -> bool:
        """Return False if the destinations exist apart from `objects`, as a teacher model does.

        Destinations that were freed may have been copied into `objects`.
        """
        live_ids = {id(target) for ref in self.destinations if (target := ref()) is not None}
        return not live_ids or not live_ids.isdisjoint(map(id, objects))


_loaded_exports: list[LoadedExport] = []


def record_loaded_export(info: ExportInfo, destinations: Iterable[object]) -> None:
    _loaded_exports.append(LoadedExport(info, list(map(weakref.ref, destinations))))


def add_destinations(owners: list[object], arrays: list[object]) -> list[ExportInfo]:
    """Record that the exports loaded into one of `owners` are in `arrays` too, and return them."""
    exports = [export for export in _loaded_exports if export.may_be_source_of(owners)]
    for export in exports:
        export.destinations.extend(map(weakref.ref, arrays))
    return [export.info for export in exports]


def take_loaded_exports() -> list[LoadedExport]:
    """Return the exports that were loaded since the previous call, oldest first."""
    exports, _loaded_exports[:] = list(_loaded_exports), []
    return exports

"""The objects, such as a `config`, inside which a framework's start hook assigns an entry.

Such an *edit* looks like a stale read of the attribute that holds the object. It counts as an
assignment if a trial of the hook, with the initial attributes, leaves the same value.
"""

from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping

from epochfence.torch.checks.module_scan import ModuleScanner


class HookEdits:
    def __init__(self, scanner: ModuleScanner) -> None:
        self._scanner = scanner
        self._paths = defaultdict[str, set[str]](set)
        """By hook, the attributes that it has edited."""
        self._failed_paths = defaultdict[str, set[str]](set)
        """By hook, those that a trial has not reproduced, as with a statistic. None follows."""
        self._hook_name: str | None = None
        self._trial_digests: dict[str, str] | None = None
        self._digests: dict[str, str] = {}
        """The edited values that a restarted process gets by repeating the hook."""

    @property
    def has_trial(self) -> bool:
        return self._hook_name is not None and self._trial_digests is not None

    def begin_hook(self, hook_name: str) -> set[str]:
        """Return the attributes for which this call needs a trial if they are dirty."""
        self._hook_name, self._trial_digests = hook_name, None
        return self._paths[hook_name] - self._failed_paths[hook_name]

    def is_edited(self, path: str) -> bool:
        """Return whether the hook in progress has ever edited `path`."""
        return self._hook_name is not None and path in self._paths[self._hook_name]

    def record_trial(self, paths: Iterable[str]) -> None:
        self._trial_digests = {path: self._scanner.compute_digest(path) for path in paths}

    def end_hook(self, dirty_paths: Collection[str], new_paths: set[str]) -> dict[str, str]:
        """Return the digests of the values that the trial has left too, or of first edits."""
        hook_name, self._hook_name = self._hook_name, None
        if hook_name is None:
            return {}
        paths = self._paths[hook_name]
        paths.update(filter(self._scanner.is_edited_object, new_paths))
        for path in paths:
            self._digests.pop(path, None)
        if self._trial_digests is None:
            return {path: self._scanner.compute_digest(path) for path in paths & new_paths}
        digests = self._trial_digests.items()
        reproduced = {p: d for p, d in digests if d == self._scanner.compute_digest(p)}
        self._failed_paths[hook_name] |= paths.intersection(dirty_paths) - reproduced.keys()
        return reproduced

    def record_assignments(self, digests: Mapping[str, str]) -> None:
        edited = (path for path in digests if self._scanner.is_edited_object(path))
        self._digests |= {path: digests[path] for path in edited}

    def find_digest(self, path: str) -> str | None:
        """Return the digest of `path` if it still has the value that a start hook has given it."""
        digest = self._digests.get(path)
        return digest if digest and digest == self._scanner.compute_digest(path) else None

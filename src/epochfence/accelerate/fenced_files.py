"""Replaces a file unless a later step has written it, and leaves no record in its directory.

A writer completes a staged file, lists those of other writers, and then asks whether the job has
saved a later step. If not, the listed ones are of no later step, so it deletes them, and their
writers cannot rename them any more. The writer of a later step does the same to this one.
"""

import hashlib
import logging
import os
import shutil
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from uuid import uuid4

logger = logging.getLogger(__name__)
_STAGED_SUFFIX = ".epochfence-partial"


def _get_staged_prefix(path: Path) -> str:
    return f".{hashlib.sha256(os.fsencode(path.name)).hexdigest()[:16]}-"


def _is_modified_since(path: Path, staged: Path, monotonic_time: float) -> bool:
    """Both modification times are of the file server's clock, so its offset cancels out."""
    if not path.exists():
        return False
    os.utime(staged)
    return staged.stat().st_mtime - path.stat().st_mtime <= time.monotonic() - monotonic_time


@contextmanager
def create_staged_path(path: Path) -> Iterator[Path]:
    """Yield a new name beside `path`. Its file is deleted unless the block publishes it."""
    staged = path.with_name(f"{_get_staged_prefix(path)}{uuid4().hex}{_STAGED_SUFFIX}")
    try:
        yield staged
    finally:
        staged.unlink(missing_ok=True)


def publish_file(
    staged: Path, path: Path, is_outdated: Callable[[], bool], elected_at: float
) -> None:
    """`elected_at` is a `time.monotonic()` at which the job had saved no later step.

    A writer that `is_outdated` still replaces an older file, since no group may repeat its write.
    """
    others = set(path.parent.glob(f"{_get_staged_prefix(path)}*{_STAGED_SUFFIX}")) - {staged}
    if not (is_late := is_outdated()):
        for other in others:
            other.unlink(missing_ok=True)
    with suppress(FileNotFoundError):
        shutil.copymode(path, staged)
    with suppress(FileNotFoundError):  # The writer of a later step has deleted `staged`.
        if not (is_late and (others or _is_modified_since(path, staged, elected_at))):
            staged.replace(path)
            return
    logger.warning("not writing %s, since a later step has written it", path)

"""A pytest plugin that bounds the time and the disk space of each test, whatever fails."""

import os
import re
import shutil
import signal
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import pytest

MAX_TEST_DISK_MIB = 150
MAX_DISK_MIB_BY_FILE = {
    "durability/test_exports.py": 400,
    "durability/test_missing_data.py": 1400,
    "frameworks/test_examples.py": 700,
    "healing/test_export.py": 300,
    "launcher/test_saved_copies.py": 1000,
    "launcher/test_storage_faults.py": 300,
    "member/test_adoption.py": 300,
    "member/test_corrupt_state.py": 400,
    "member/test_interface.py": 300,
    "member/test_long_heals.py": 300,
    "member/test_partial_gradients.py": 900,
    "member/test_sparse_gradients.py": 1000,
    "monitoring/test_stall_views.py": 600,
    "prior_art/test_faults.py": 400,
    "prior_art/test_setting_effects.py": 300,
    "protocol/test_listeners.py": 300,
    "state/test_file_errors.py": 300,
    "state/test_memory_budget.py": 300,
    "torch_adapter/test_compression.py": 700,
    "torch_adapter/test_examples.py": 700,
    "torch_adapter/test_heap.py": 1500,
    "torch_adapter/test_sparse_jobs.py": 500,
}
"""The limits for the files whose tests need a large state."""
MAX_RETAINED_FILE_BYTES = 1 << 20
"""Of a failed test's files, except those with `DIAGNOSTIC_SUFFIXES`."""
DIAGNOSTIC_SUFFIXES = (".log", ".jsonl")
MAX_CLEANUP_SECONDS = 60

DIRECTORY_KEY = pytest.StashKey[Path]()
HAS_FAILED_KEY = pytest.StashKey[bool]()
TIMEOUT_SETTINGS_KEY = pytest.StashKey[object]()


@pytest.hookimpl(wrapper=True)
def pytest_timeout_set_timer(item, settings):
    """Repeat the timeout, since a `finally` block can hang after the first one."""
    item.stash[TIMEOUT_SETTINGS_KEY] = settings
    result = yield
    if remaining_seconds := signal.getitimer(signal.ITIMER_REAL)[0]:
        interval_seconds = min(settings.timeout, MAX_CLEANUP_SECONDS)
        signal.setitimer(signal.ITIMER_REAL, remaining_seconds, interval_seconds)
    return result


@pytest.hookimpl(trylast=True)
def pytest_exception_interact(node):
    """Restart the timer for the teardown, since pytest-timeout cancels it after a failure."""
    if settings := node.stash.get(TIMEOUT_SETTINGS_KEY, None):
        node.config.hook.pytest_timeout_set_timer(item=node, settings=settings)


def iter_file_sizes(directory: Path) -> Iterator[tuple[Path, int]]:
    """Yield each file with its allocated bytes. Running processes may be deleting some."""
    for parent, _, names in os.walk(directory):
        for path in (Path(parent, name) for name in names):
            with suppress(OSError):
                yield path, path.lstat().st_blocks * 512


@pytest.fixture
def tmp_path(request, tmp_path_factory) -> Path:
    """Unlike pytest's, it is kept after a failed teardown and emptied after an expected failure."""
    name = re.sub(r"\W", "_", request.node.name)[:30]
    directory = request.node.stash[DIRECTORY_KEY] = tmp_path_factory.mktemp(name)
    return directory


@pytest.hookimpl(wrapper=True)
def pytest_runtest_teardown(item):
    yield
    if (directory := item.stash.get(DIRECTORY_KEY, None)) and HAS_FAILED_KEY not in item.stash:
        used_mib = sum(size for _, size in iter_file_sizes(directory)) >> 20
        limit_mib = MAX_DISK_MIB_BY_FILE.get("/".join(item.path.parts[-2:]), MAX_TEST_DISK_MIB)
        if used_mib > limit_mib:
            pytest.fail(f"tmp_path holds {used_mib} MiB, above {limit_mib=}", pytrace=False)


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_makereport(item):
    report = yield
    if report.failed:
        item.stash[HAS_FAILED_KEY] = True
    if report.when == "teardown" and (directory := item.stash.get(DIRECTORY_KEY, None)):
        with suppress(OSError):
            if HAS_FAILED_KEY in item.stash:
                delete_large_files(directory)
            else:
                shutil.rmtree(directory, ignore_errors=True)
                directory.mkdir()  # No later test may get the same path.
    return report


def delete_large_files(directory: Path) -> None:
    for path, size in iter_file_sizes(directory):
        if size > MAX_RETAINED_FILE_BYTES and path.suffix not in DIAGNOSTIC_SUFFIXES:
            path.unlink(missing_ok=True)

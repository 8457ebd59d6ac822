"""Settings and fixtures that all tests share."""

import compileall
import os
import signal
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from importlib.resources import files
from itertools import count
from pathlib import Path
from typing import Any

import pytest
from hypothesis import HealthCheck, settings

# Each test worker would otherwise spin one OpenMP thread per core.
os.environ["OMP_NUM_THREADS"] = "1"
# A shell starts background commands with SIGINT ignored, and child processes would inherit that.
signal.signal(signal.SIGINT, signal.default_int_handler)
if signal.getsignal(signal.SIGHUP) is signal.SIG_IGN:  # As under nohup. A handler is not inherited.
    signal.signal(signal.SIGHUP, lambda *_: None)
pytest.register_assert_rewrite("jobs")

pytest_plugins = ["jobs.resource_limits", "pytester"]

from jobs.job import Job  # noqa: E402
from jobs.trainer import Trainer  # noqa: E402

# Every run tries the same examples, and a loaded machine cannot fail one.
settings.register_profile(
    "seeded",
    derandomize=True,
    database=None,
    deadline=None,
    suppress_health_check=[HealthCheck.too_slow],
)
settings.load_profile("seeded")


def pytest_sessionstart() -> None:
    # With PYTHONDONTWRITEBYTECODE, every child process would otherwise compile the package.
    compileall.compile_dir(files("epochfence"), quiet=2)


@pytest.fixture(autouse=True)
def clear_member_environment(monkeypatch: pytest.MonkeyPatch) -> None:
    for name in [name for name in os.environ if name.startswith("EPOCHFENCE_")]:
        monkeypatch.delenv(name)


@pytest.fixture
def create_job(tmp_path: Path) -> Iterator[Callable[..., Job]]:
    """Create jobs with no running process. Each is checked when the test ends."""
    job_indexes = count()
    with ExitStack() as jobs:

        def create(trainer: type[Trainer] = Trainer, **keywords: Any) -> Job:
            directory = tmp_path / f"job-{next(job_indexes)}"
            return jobs.enter_context(Job(directory, trainer, **keywords))

        yield create


@pytest.fixture
def start_job(create_job: Callable[..., Job]) -> Callable[..., Job]:
    """Start jobs, and return each once all its groups have saved a step together."""

    def start(trainer: type[Trainer] = Trainer, **keywords: Any) -> Job:
        job = create_job(trainer, **keywords)
        job.start_all()
        job.wait_for_groups(job.all_groups)
        return job

    return start

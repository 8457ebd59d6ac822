import tarfile
from pathlib import Path

import pytest
from checker.recorded_runs import History, record_history


@pytest.fixture(scope="session", params=["current", "0.2.0", "0.3.0"])
def recorded_directory(request, tmp_path_factory):
    """The output of `record_history`, from this version or from the archive of an earlier one."""
    directory = tmp_path_factory.mktemp("run")
    if request.param == "current":
        return record_history(directory)
    with tarfile.open(Path(__file__).with_name(f"history-{request.param}.tar.xz")) as archive:
        archive.extractall(directory, filter="data")
    return directory / "history"


@pytest.fixture
def history(recorded_directory):
    return History(recorded_directory)

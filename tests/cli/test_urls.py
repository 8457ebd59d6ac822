"""A URL is refused wherever a path is expected."""

from pathlib import Path

import pytest

from epochfence.checkpoint.file import read_export
from epochfence.cli import create_app
from epochfence.errors import ConfigurationError
from epochfence.system.paths import parse_local_path

URL = "s3://bucket/job"


@pytest.mark.parametrize(
    "command",
    [
        "run --export-dir={} -- absent-program",
        "run --history-dir={} -- absent-program",
        "serve --data-dir={}",
        "export --output=output --data-dir=data --data-dir={}",
        "convert {} --output=output --config=config.json",
        "credential --token-file={}",
    ],
)
def test_command_refuses_a_url(command):
    with pytest.raises(ConfigurationError, match=r"='s3:/+bucket/job' is a URL"):
        create_app()(command.format(URL).split())


def test_command_refuses_a_url_in_a_variable(monkeypatch):
    monkeypatch.setenv("EPOCHFENCE_DATA_DIR", URL)
    with pytest.raises(ConfigurationError, match=r"--data-dir='s3:/+bucket/job' is a URL"):
        create_app()(["run", "--", "absent-program"])


@pytest.mark.parametrize("path", [URL, Path(URL), f"simplecache::{URL}"])
def test_read_export_refuses_a_url(path):
    with pytest.raises(ConfigurationError, match="is a URL"):
        read_export(path, 0)


@pytest.mark.parametrize("path", ["run-12:30/data", "/mnt/s3:/job", "."])
def test_local_path_is_accepted(path):
    assert parse_local_path(path, "path") == Path(path)

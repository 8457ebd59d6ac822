import importlib.util
import subprocess
import sys
from contextlib import closing

import pytest
from launcher.commands import Workspace
from torchtitan_trainer.support import EXAMPLE_DIRECTORY

collect_ignore_glob = [] if importlib.util.find_spec("torchtitan") else ["*.py"]


@pytest.fixture(scope="session")
def asset_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("assets")
    command = [sys.executable, EXAMPLE_DIRECTORY / "torchtitan_on_cpu.py", directory]
    subprocess.run(command, check=True, timeout=120)
    return directory


@pytest.fixture
def workspace(tmp_path, asset_directory, monkeypatch):
    """Its programs have the tokenizer and the corpus, and use no hub."""
    monkeypatch.setenv("HF_HOME", str(tmp_path / "hugging-face"))
    for name in ("HF_HUB_OFFLINE", "HF_DATASETS_OFFLINE", "HF_HUB_DISABLE_TELEMETRY"):
        monkeypatch.setenv(name, "1")
    (tmp_path / "assets").symlink_to(asset_directory)
    with closing(Workspace(tmp_path)) as workspace:
        yield workspace

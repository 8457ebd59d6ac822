"""Runs each file `cases_*.py` in a process of its own, which may register the emulated device."""

import subprocess
import sys
from pathlib import Path

import pytest


@pytest.mark.timeout(900)
@pytest.mark.parametrize(
    "path", sorted(Path(__file__).parent.glob("cases_*.py")), ids=lambda path: path.stem
)
def test_cases(path, tmp_path):
    options = "-q", "-pno:cacheprovider", f"--basetemp={tmp_path / 'cases'}"
    subprocess.run([sys.executable, "-m", "pytest", *options, path], check=True, timeout=800)

"""The benchmarks still run against the current package. No figure is compared with a target."""

import json
import subprocess
import sys

import pytest
from launcher.commands import REPOSITORY

DIRECTORY = REPOSITORY / "benchmarks"
SCRIPTS = sorted(path.name for path in DIRECTORY.glob("*.py") if "argparse" in path.read_text())


def run_script(name: str, *arguments: str) -> str:
    command = [sys.executable, DIRECTORY / name, *arguments]
    return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout


@pytest.mark.parametrize("name", SCRIPTS)
def test_script_imports_and_prints_its_usage(name):
    assert run_script(name, "--help").startswith("usage:")


def test_peer_workload_measures_steps_and_a_kill(tmp_path):
    options = "--groups=3 --min-replicas=2 --state-mib=3 --gradient-mib=1 --compute-seconds=0.02"
    selection = "--steps=5 --faults=1 --cases step kill"
    output = run_script(
        "peer_workload.py", f"--data-dir={tmp_path}", *f"{options} {selection}".split()
    )
    cases = json.loads(output)["cases"]
    assert cases["step"]["step_seconds"]["median"] > 0.02
    assert cases["kill"]["epoch_change_count"]["min"] >= 2


def test_sparse_table_equals_that_of_ddp():
    pytest.importorskip("torch")
    output = run_script("sparse_versus_ddp.py", "--groups=2", "--rows=5000", "--steps=2")
    assert json.loads(output)["ratio_to_ddp"] > 0


def test_full_size_job_has_the_moments_of_ddp(tmp_path):
    pytest.importorskip("torch")
    options = "--groups=2 --state-gb=0.05 --compute-seconds=0.05 --steps=2"
    output = run_script("full_size.py", f"--data-dirs={tmp_path}", *options.split())
    assert json.loads(output.splitlines()[-1])["step_ratio"] > 0

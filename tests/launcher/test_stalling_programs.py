"""Bad batches, hangs and uneven stop conditions, under the real launcher."""

import json
import re
import sys
from pathlib import Path

import pytest

PROGRAM = Path(__file__).with_name("stalling_program.py")


def run_job(workspace, options="--groups=3", **settings):
    """Return the log, and for each batch the number of saved steps that include it."""
    command = ("--", sys.executable, PROGRAM, json.dumps(settings))
    log = workspace.run_command("run", *options.split(), *command).stderr
    counts = max((event.counts for event in workspace.get_events("finished")), key=sum)
    assert max(counts) == 1
    return log, counts


def list_missing_batches(counts):
    return [index for index, count in enumerate(counts) if not count]


@pytest.mark.parametrize(
    ("fault", "batches", "options"),
    [
        ("nan", [0, 1, 2, 52], "--groups=3"),
        ("kill", [7], "--groups=3"),
        ("kill", [7, 8], "--groups=3 --group-size=2"),
        ("raise", [0, 7], "--groups=3 --contributors=2"),
        # Enough groups remain for each hung one to be excluded as late.
        ("hang", [20], "--groups=6 --min-replicas=1 --progress-timeout=5"),
    ],
)
def test_job_finishes_without_its_bad_batches_and_names_them(workspace, fault, batches, options):
    log, counts = run_job(workspace, options, fault=fault, batches=batches)
    assert "finished at saved step 40" in log and list_missing_batches(counts) == batches
    assert set(map(int, re.findall(r"batch (\d+) failed .* quarantined", log))) == set(batches)


def test_warmup_does_not_use_a_bad_batch(workspace):
    run_job(workspace, steps=150, fault="raise", batches=[0], compile_seconds=1.5)
    # The check of a new job computes the batches of step 1 itself.
    warmups = [event for event in workspace.get_events("warmup") if event.index > 1]
    assert warmups and all(event.batch_index != 0 for event in warmups)


def test_group_that_retries_an_outlying_batch_still_exposes_the_next_outlier(workspace):
    settings = {"fault": "outlier", "groups": [1], "fault_steps": list(range(5, 13))}
    _, counts = run_job(workspace, "--groups=2", **settings)
    assert list_missing_batches(counts) == []


@pytest.mark.parametrize("options", ["--groups=2", "--groups=3 --contributors=2"])
def test_tiny_gradient_does_not_make_every_other_one_an_outlier(workspace, options):
    _, counts = run_job(workspace, options, fault="tiny", batches=[7])
    assert list_missing_batches(counts) == []


@pytest.mark.parametrize(
    "settings",
    [
        {"max_seconds": 6},
        {"max_evaluations": 20, "fault": "kill", "groups": [1], "fault_steps": [10]},
    ],
)
def test_job_ends_if_its_loops_break_in_different_steps(workspace, settings):
    log, _ = run_job(workspace, steps=1000, **settings)
    assert "left, and min_replicas=2" in log


@pytest.mark.parametrize("options", ["--groups=3 --group-size=2", "--groups=4 --contributors=2"])
def test_two_hung_groups_log_their_stacks_and_are_restarted(workspace, options):
    log, counts = run_job(workspace, options, fault="hang", groups=[0, 1])
    assert log.count("in wait_in_driver") >= 2 and list_missing_batches(counts) == []
    assert workspace.get_events("finished", restart_count=1)

"""torchtitan's validation on a part of its data."""

import pytest
from jobs.known_issues import check_promise, mark_known_issue
from torchtitan_trainer.test_equivalence import (
    STEP_COUNT,
    VALIDATION,
    VALIDATION_KEY,
    Case,
    read_records,
    run_case,
)


def test_restarted_group_validates_on_the_same_samples(workspace):
    run_case(workspace, Case(1, 1, 2, 1, VALIDATION))
    logs = (read_records(workspace.directory, group)[0] for group in (0, 1))
    survivor, restarted = (log[STEP_COUNT][VALIDATION_KEY] for log in logs)
    assert restarted == pytest.approx(survivor, rel=1e-6)


@mark_known_issue("each validation starts at the first sample, whereas torchtitan's continues")
def test_surviving_group_validates_on_the_samples_of_unmodified_torchtitan(workspace):
    run_case(workspace, Case(1, 1, 2, 1, VALIDATION, does_reference_rewind=False))
    logs = (read_records(workspace.directory, group)[0] for group in ("reference", 0))
    expected, actual = ([log[step][VALIDATION_KEY] for step in (1, STEP_COUNT)] for log in logs)
    assert actual[0] == pytest.approx(expected[0], rel=1e-4)
    check_promise(actual == pytest.approx(expected, rel=1e-4), (actual, expected))

"""torchtitan's validation on a part of its data."""

import pytest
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

"""The pool under seeded faults, and the defects that its simulation must detect."""

import pytest

from epochfence.pool import absences, positions
from epochfence.testing.simulator.pool import simulate_pool_seed

REGRESSION_SEEDS = (112, 211)
"""A standby moved training machines, at the pool's start and after a takeover in a partition."""


@pytest.mark.parametrize("seed", [*range(8), *REGRESSION_SEEDS])
def test_pool_recovers_without_an_operator(seed):
    assert simulate_pool_seed(seed).failure is None


def move_training_machine(table, view, **_):
    for each in table.iter_present():
        if each.is_training(view):
            table.set_position(each, None)


@pytest.mark.parametrize(
    ("module", "name", "value", "text"),
    [
        (positions, "restore_recorded_positions", move_training_machine, "out of the training"),
        (absences, "ABSENCE_SECONDS", 6.0, "no spare at position"),
    ],
)
def test_simulation_detects_a_defect(monkeypatch, module, name, value, text):
    monkeypatch.setattr(module, name, value)
    assert any(text in (simulate_pool_seed(seed).failure or "") for seed in range(20))

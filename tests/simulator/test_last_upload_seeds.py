import pytest

from epochfence.testing.simulator import simulate_seed
from epochfence.testing.simulator.store_checks import LAST_UPLOAD_SEEDS


@pytest.mark.parametrize("offset", [0, 20])
def test_stops_in_an_outage_a_rollback_or_a_shutdown_seal_the_last_step(offset):
    results = map(simulate_seed, LAST_UPLOAD_SEEDS[offset : offset + 20])
    assert {result.seed: result.failure for result in results if result.failure} == {}


def test_force_is_accepted_after_an_outage_of_the_store_has_ended():
    assert simulate_seed(59_000_000_088).failure is None

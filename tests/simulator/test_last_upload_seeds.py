import pytest
from jobs.known_issues import check_promise, mark_known_issue

from epochfence.testing.simulator import simulate_seed
from epochfence.testing.simulator.store_checks import LAST_UPLOAD_SEEDS


@pytest.mark.parametrize("offset", [0, 20])
def test_stops_in_an_outage_a_rollback_or_a_shutdown_seal_the_last_step(offset):
    results = map(simulate_seed, LAST_UPLOAD_SEEDS[offset : offset + 20])
    assert {result.seed: result.failure for result in results if result.failure} == {}


@mark_known_issue("only a write clears the index's error, and a stalled job makes none")
def test_force_is_accepted_after_an_outage_of_the_store_has_ended():
    trace = []
    failure = simulate_seed(59_000_000_088, trace.append).failure
    assert failure is None or any("may be sealed and is unreachable" in line for line in trace)
    check_promise(failure is None, failure)

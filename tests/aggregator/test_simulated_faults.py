import pytest

from epochfence.testing.simulator import aggregator, simulate_seed
from epochfence.testing.simulator.job import AGGREGATOR_SEEDS, ENDLESS_STEP, Job
from epochfence.testing.simulator.world import World


@pytest.mark.parametrize("offset", [0, 10])
def test_seeds_with_aggregators_keep_every_promise(offset):
    results = map(simulate_seed, AGGREGATOR_SEEDS[offset : offset + 10])
    assert {result.seed: result.failure for result in results if result.failure} == {}


def count_added_epochs(seed):
    """Fail the aggregator of group 0 every 3 s, and restart the service in one of those faults."""
    job = Job(world := World(seed, None))
    job.final_step, job.has_distinct_states = ENDLESS_STEP, False
    job.operator.restart_processes(list(range(job.settings.group_count)))
    world.run_until(15.0)
    first_step, first_count = job.invariants.saved_step, len(job.invariants.epochs)
    for index, seconds in enumerate((0.0, 0.2, 2.5, 2.5, 0.0)):
        for group in job.members[:1]:
            each = group[0].leader.aggregator
            each.pause(seconds) if seconds else each.kill()
        if index == 3:
            job.services[0].kill()
            job.start_service(0)
        world.run_until(world.now + 3.0)
    assert job.invariants.saved_step > first_step
    return len(job.invariants.epochs) - first_count


def test_aggregator_faults_change_no_epoch():
    assert [*map(count_added_epochs, AGGREGATOR_SEEDS[:6])] == [0] * 6


def test_paused_aggregator_without_a_recall_costs_an_epoch(monkeypatch):
    monkeypatch.setattr(aggregator, "RECALL_SECONDS", 10.0)
    assert any(map(count_added_epochs, AGGREGATOR_SEEDS[:6]))

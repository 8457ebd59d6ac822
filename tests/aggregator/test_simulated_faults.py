import pytest

from epochfence.quorum import aggregators
from epochfence.testing.simulator import aggregator, simulate_seed
from epochfence.testing.simulator.job import (
    AGGREGATOR_SEEDS,
    ENDLESS_STEP,
    SERVICE_AGGREGATOR_SEEDS,
    Job,
)
from epochfence.testing.simulator.world import World


@pytest.mark.parametrize("seeds", [AGGREGATOR_SEEDS, SERVICE_AGGREGATOR_SEEDS], ids=str)
@pytest.mark.parametrize("offset", [0, 10])
def test_seeds_with_aggregators_keep_every_promise(seeds, offset):
    results = map(simulate_seed, seeds[offset : offset + 10])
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


def count_removals_by_service_aggregator_fault(seed, kind, restarts_service):
    """Fail the aggregator of groups 1 to 3 for 4 s, once it carries their sessions."""
    job = Job(world := World(seed, None))
    job.final_step, job.has_distinct_states = ENDLESS_STEP, False
    job.operator.restart_processes(list(range(job.settings.group_count)))
    world.run_until(8.0)
    process = job.members[0][0].leader.service_aggregator
    assert len(process.children) == min(3, job.settings.group_count - 1)
    first_step, first_count = job.invariants.saved_step, len(job.invariants.epochs)
    process.host, process.is_paused = process.name, kind == "pause"
    if kind == "kill":
        process.kill()
    elif kind == "upstream":
        world.blocked |= {(process.host, service.host) for service in job.iter_services()}
    elif kind == "downstream":
        world.blocked |= {(process.host, member.host) for member in job.iter_members()}
    if restarts_service:
        job.services[0].kill()
        job.start_service(0)
    world.run_until(world.now + 4.0)
    world.blocked.clear()
    process.resume()
    world.run_until(world.now + 3.0)
    assert job.invariants.saved_step > first_step
    epochs = list(job.invariants.epochs.values())[first_count:]
    return sum(job.settings.group_count - len(epoch.groups) for epoch in epochs)


@pytest.mark.parametrize("restarts_service", [False, True])
@pytest.mark.parametrize("kind", ["kill", "pause", "upstream", "downstream"])
def test_service_aggregator_fault_removes_no_group(kind, restarts_service):
    counts = [
        count_removals_by_service_aggregator_fault(seed, kind, restarts_service)
        for seed in SERVICE_AGGREGATOR_SEEDS[:4]
    ]
    assert counts == [0] * 4


def test_paused_service_aggregator_without_a_recall_removes_groups(monkeypatch):
    monkeypatch.setattr(aggregators, "MAX_RECALL_COUNT", 0)
    seeds = SERVICE_AGGREGATOR_SEEDS[:4]
    assert any(count_removals_by_service_aggregator_fault(seed, "pause", False) for seed in seeds)

"""The detection of stragglers, and the pool's reaction to them."""

import dataclasses
import random

import pytest
from pool.test_assignments import start_training

from epochfence.pool.stragglers import StepSample, Straggler, StragglerDetector
from epochfence.pool.view import GroupView


def find_first_verdict(create_sample, step_count, group_count=8):
    """Return the first step with a straggler, and that straggler."""
    detector = StragglerDetector()
    for step in range(step_count):
        samples = {group: create_sample(group, step) for group in range(group_count)}
        seconds = max(sample.compute_seconds + sample.send_seconds for sample in samples.values())
        detector.record_step(samples, (1, step), seconds, step)
        if detector.stragglers:
            return step, detector.stragglers[0]
    return None


def create_sample(compute_seconds=1.0, send_seconds=0.3, batch_count=1):
    return StepSample(0, batch_count, compute_seconds, 1, send_seconds, 2)


@pytest.mark.parametrize(
    ("slow", "resource", "rank"),
    [(create_sample(1.4), "computation", 1), (create_sample(1.0, 1.2), "link", 2)],
)
def test_straggler_is_named_within_sixteen_steps(slow, resource, rank):
    step, straggler = find_first_verdict(
        lambda group, step: slow if group == 3 and step >= 30 else create_sample(), 100
    )
    assert 30 < step < 46
    assert (straggler.group, straggler.resource, straggler.find_rank()) == (3, resource, rank)
    assert straggler.has_baseline


@pytest.mark.parametrize("deviation", [0.1, 0.3, 0.8])
def test_uneven_batches_make_no_straggler(deviation):
    generator = random.Random(0)

    def create_uneven_sample(*_):
        return create_sample(generator.lognormvariate(0, deviation))

    assert find_first_verdict(create_uneven_sample, 2000, group_count=16) is None


def test_straggler_is_found_among_uneven_batches():
    generator = random.Random(0)
    _, straggler = find_first_verdict(
        lambda group, _: create_sample(generator.lognormvariate(0.34 * (group == 5), 0.3)), 300
    )
    assert straggler.group == 5


@pytest.mark.parametrize("sample", [create_sample(2.0, batch_count=2), create_sample(0.5, 0.8)])
def test_longer_list_and_early_finish_make_no_straggler(sample):
    def select_sample(group, _):
        if group == 3:
            return sample
        return create_sample(send_seconds=0.3 + max(0.0, sample.compute_seconds - 1))

    assert find_first_verdict(select_sample, 100) is None


def set_stragglers(pool, *groups, has_baseline=False, lost_fraction=0.1, ranks=(0,)):
    stragglers = tuple(
        Straggler(group, "computation", ranks, 1.4, lost_fraction, has_baseline, 16)
        for group in groups
    )
    pool.view = dataclasses.replace(pool.view, stragglers=stragglers)


def measure_replacement(pool):
    """Group 1 has new processes with enough samples."""
    view, pool.is_training = pool.get_view(), False
    pool.view = dataclasses.replace(view, groups={**view.groups, 1: GroupView("new", True, 20)})
    pool.run_for(1)


def replace_straggler(**fields):
    pool = start_training()
    set_stragglers(pool, 1, **fields)
    pool.run_for(0.1)
    set_stragglers(pool)
    pool.run_for(1)
    assert pool.get_positions()["s0"] == 1
    return pool


def test_machine_that_has_become_slow_is_cordoned_at_once():
    status = replace_straggler(has_baseline=True).get_status("m1")
    assert (status.state, status.cordon_kind) == ("cordoned", "straggler")
    assert status.detail == "it computes 1.4 times as long as the median group"


def test_machine_that_was_always_slow_is_cordoned_once_its_replacement_is_faster():
    pool = replace_straggler()
    assert pool.get_status("m1").state == "spare"
    measure_replacement(pool)
    assert pool.get_status("m1").cordon_kind == "straggler"


@pytest.mark.parametrize("has_baseline", [False, True])
@pytest.mark.parametrize("slow_group", [1, 2])
def test_slowness_of_a_position_or_a_batch_leaves_no_cordon(slow_group, has_baseline):
    pool = replace_straggler(has_baseline=has_baseline)
    set_stragglers(pool, slow_group, has_baseline=has_baseline)
    measure_replacement(pool)
    pool.run_for(120)
    assert pool.get_status("m1").state == "spare"
    assert not any(report.record.cordon for report in pool.reports.values())


@pytest.mark.parametrize(("lost_fraction", "position"), [(0.1, 1), (0.5, None)])
def test_without_a_spare_a_straggler_leaves_only_if_its_absence_is_cheaper(lost_fraction, position):
    pool = start_training(spare_count=0)
    set_stragglers(pool, 1, has_baseline=True, lost_fraction=lost_fraction)
    pool.run_for(5)
    assert pool.get_positions()["m1"] == position


def run_slow_group(pool, is_slow, ranks):
    """Measure group 1 after each restart. `is_slow` receives the names of its machines."""
    for index in range(8):
        names = [name for name, position in pool.get_positions().items() if position in (3, 4, 5)]
        for name in names:
            pool.update_report(name, launcher_id=f"round-{index}")
        view, pool.is_training = pool.get_view(), False
        groups = {**view.groups, 1: GroupView(f"round-{index}", True, 20)}
        pool.view = dataclasses.replace(view, groups=groups)
        set_stragglers(pool, *[1] * is_slow(names), has_baseline=index == 0, ranks=ranks)
        pool.run_for(0.1)
        set_stragglers(pool)
        pool.is_training = True
        pool.run_for(30)
    return [name for name, report in pool.reports.items() if report.record.cordon]


@pytest.mark.parametrize("ranks", [(0, 1, 2), (1, 1, 1)])
@pytest.mark.parametrize("slow_name", ["m3", "m4", "m5"])
def test_slow_machine_is_found_although_the_slowest_rank_is_random_or_wrong(slow_name, ranks):
    pool = start_training(group_size=3)
    assert run_slow_group(pool, lambda names: slow_name in names, ranks) == [slow_name]


def test_group_that_is_slow_on_all_machines_has_each_exchanged_once_and_none_cordoned():
    pool, machine_sets = start_training(group_size=3), set()

    def record_machines(names):
        machine_sets.add(frozenset(names))
        return True

    assert run_slow_group(pool, record_machines, (0, 1, 2)) == []
    assert len(machine_sets) == 4

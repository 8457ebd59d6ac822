"""Known issues in which the pool leaves a position or a spare unused."""

import dataclasses

from jobs.known_issues import check_promise, parametrize_trigger
from pool.test_assignments import create_record, start_training


def remove_group_from_view(pool, group, **fields):
    view, pool.is_training = pool.get_view(), False
    groups = {index: each for index, each in view.groups.items() if index != group}
    pool.view = dataclasses.replace(view, groups=groups, member_count=len(groups), **fields)


@parametrize_trigger("answers_probes", False, True, "a position has no deadline for progress")
def test_spare_replaces_a_machine_that_cannot_train(answers_probes):
    pool = start_training(min_replicas=4)
    remove_group_from_view(pool, 1)
    if not answers_probes:
        del pool.reports["m1"]
    pool.run_for(900)
    check_promise(pool.get_positions()["s0"] == 1, pool.get_positions())


@parametrize_trigger("min_replicas", 3, 4, "crashes count only while the job trains")
def test_spare_replaces_a_machine_that_keeps_crashing(min_replicas):
    pool = start_training(group_size=2, min_replicas=min_replicas)
    remove_group_from_view(pool, 1)
    for crash_count in range(1, 7):
        pool.update_report("m3", crash_count=crash_count)
        pool.run_for(10)
    check_promise(pool.get_positions()["s0"] == 3, pool.get_positions())


@parametrize_trigger("is_released", True, False, "no position beyond the job's size is revoked")
def test_machine_of_a_removed_incomplete_group_fills_a_vacancy(is_released):
    """A launcher releases its position only once its group exits, and so never in a rendezvous."""
    pool = start_training(spare_count=0, group_size=2, min_replicas=3, has_trained=True)
    del pool.reports["m7"]
    pool.run_for(10)
    pool.view = dataclasses.replace(pool.view, group_count=3)
    if is_released:
        pool.update_report("m6", record=create_record("m6"), launcher_id=None)
    pool.run_for(10)
    del pool.reports["m3"]
    pool.run_for(120)
    check_promise(pool.get_positions()["m6"] == 3, pool.get_positions())


@parametrize_trigger("group_size", 2, 1, "only a remaining machine gives a group its domain")
def test_vacancy_is_filled_from_its_failure_domain(group_size):
    pool = start_training(spare_count=0, group_size=group_size, failure_domain="b")
    for name, domain in (("first", "a"), ("second", "a"), ("local", "b")):
        pool.connect_machine(create_record(name), failure_domain=domain)
    pool.run_for(5)
    del pool.reports["m1"]
    pool.run_for(20)
    positions = pool.get_positions()
    assert 1 in positions.values()
    check_promise(positions["local"] == 1, positions)

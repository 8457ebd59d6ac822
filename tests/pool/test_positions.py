"""Positions that the pool must revoke, keep, or fill from a certain machine."""

import dataclasses

import pytest
from msgspec.structs import replace
from pool.test_assignments import create_record, start_training

from epochfence.pool.view import GroupView


def remove_group_from_view(pool, group, **fields):
    view, pool.is_training = pool.get_view(), False
    groups = {index: each for index, each in view.groups.items() if index != group}
    pool.view = dataclasses.replace(view, groups=groups, member_count=len(groups), **fields)


@pytest.mark.parametrize("min_replicas", [3, 4])
def test_spare_replaces_a_machine_that_keeps_crashing(min_replicas):
    pool = start_training(group_size=2, min_replicas=min_replicas)
    remove_group_from_view(pool, 1)
    for crash_count in range(1, 7):
        pool.update_report("m3", crash_count=crash_count)
        pool.run_for(10)
    assert pool.get_positions()["s0"] == 3


def test_crashes_of_several_groups_cordon_no_machine_of_a_stalled_job():
    pool = start_training(min_replicas=4)
    remove_group_from_view(pool, 1)
    for crash_count in range(1, 7):
        for name in ("m1", "m2"):
            pool.update_report(name, crash_count=crash_count)
        pool.run_for(10)
    assert pool.get_positions()["s0"] is None


def test_hangs_of_one_rank_cordon_its_machine_and_count_once_per_start():
    pool = start_training(group_size=2)
    remove_group_from_view(pool, 1)
    pool.has_fixed_launcher_ids = True
    for start_index in range(3):
        assert pool.get_status("m3").cordon_kind is None
        launcher_id = f"round-{start_index}"
        for name in ("m2", "m3"):
            pool.update_report(name, launcher_id=launcher_id)
        groups = {**pool.view.groups, 1: GroupView(launcher_id, False, hung_rank=1)}
        pool.view = dataclasses.replace(pool.view, groups=groups)
        pool.run_for(2)
    assert pool.get_status("m3").detail == "its members failed 3 times, last since rank 1 hung"
    assert pool.get_status("m2").cordon_kind is None


@pytest.mark.parametrize("is_released", [True, False])
def test_machine_of_a_removed_incomplete_group_fills_a_vacancy(is_released):
    """A launcher releases its position only once its group exits, and so never in a rendezvous."""
    pool = start_training(spare_count=0, group_size=2, min_replicas=3, has_trained=True)
    del pool.reports["m7"]
    pool.run_for(10)
    pool.view = dataclasses.replace(pool.view, group_count=3, is_resizing=True)
    pool.run_for(10)
    assert pool.get_positions()["m6"] == 6  # The previous size's quorum may need its vote.
    pool.view = dataclasses.replace(pool.view, is_resizing=False)
    if is_released:
        pool.update_report("m6", record=create_record("m6"), launcher_id=None)
    pool.run_for(10)
    del pool.reports["m3"]
    pool.run_for(120)
    assert pool.get_positions()["m6"] == 3


@pytest.mark.parametrize("group_size", [2, 1])
def test_vacancy_is_filled_from_its_failure_domain(group_size):
    pool = start_training(spare_count=0, group_size=group_size, failure_domain="b")
    for name, domain in (("first", "a"), ("second", "a"), ("local", "b")):
        pool.connect_machine(create_record(name), failure_domain=domain)
    pool.run_for(5)
    del pool.reports["m1"]
    pool.run_for(20)
    assert pool.get_positions()["local"] == 1


@pytest.mark.parametrize("returns_in_stall", [False, True])
@pytest.mark.parametrize("awaits_disks", [False, True])
def test_returning_machine_displaces_its_replacement_only_if_the_job_needs_its_disk(
    returns_in_stall, awaits_disks
):
    pool = start_training(min_replicas=4, has_trained=True)
    report = pool.reports.pop("m1")
    remove_group_from_view(pool, 1)
    pool.has_fixed_launcher_ids = True
    pool.run_for(10)
    pool.update_report("s0", launcher_id="replacement")
    record = report.record if returns_in_stall else replace(report.record, position=None)
    pool.view = dataclasses.replace(pool.view, awaits_disks=awaits_disks)
    pool.connect_machine(record, has_trained=True)
    pool.run_for(20)
    assert pool.get_positions()["m1" if awaits_disks else "s0"] == 1


@pytest.mark.parametrize("has_proposing_log", [False, True])
def test_surplus_standby_runs_while_it_may_have_the_newest_log(has_proposing_log):
    pool = start_training(standby_count=3)
    pool.view = dataclasses.replace(pool.view, has_proposing_log=has_proposing_log)
    for name in pool.reports:
        pool.update_report(name, standby_count=2)
    pool.run_for(5)
    standby_count = sum(report.record.runs_standby for report in pool.reports.values())
    assert standby_count == (2 if has_proposing_log else 3)

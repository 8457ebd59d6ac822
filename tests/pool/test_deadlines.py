"""A machine that answers probes loses its position only if it makes no progress."""

import dataclasses

import pytest
from jobs.known_issues import check_promise, parametrize_trigger
from pool.test_assignments import ScriptedPool, create_record, start_training
from pool.test_positions import remove_group_from_view
from scenarios.scripted_job import recover_job
from scenarios.test_partitions import PartitionedJob

from epochfence.pool import deadlines
from epochfence.pool.machine import DISK_WAIT_SECONDS
from epochfence.pool.view import GroupView, JobView
from epochfence.protocol.pool import PoolShape
from epochfence.quorum.pool_view import create_job_view

STALLED_SECONDS = deadlines.STALLED_START_SECONDS


def start_stall(**arguments):
    """Group 1 of a job at its minimum does not connect."""
    pool = start_training(min_replicas=4, has_trained=True, **arguments)
    remove_group_from_view(pool, 1)
    return pool


def find_holder(pool, position):
    return next(name for name, each in pool.get_positions().items() if each == position)


@pytest.mark.parametrize(
    ("min_replicas", "fields", "timeout"),
    [
        (4, {"has_trained": True}, STALLED_SECONDS),
        (3, {"has_trained": True}, deadlines.START_SECONDS),
        (4, {}, deadlines.START_SECONDS),
        (4, {"has_trained": True, "start_seconds": 100.0}, 100.0 * deadlines.START_FACTOR),
    ],
)
def test_spare_replaces_a_machine_that_does_not_start(min_replicas, fields, timeout):
    pool = start_training(min_replicas=min_replicas, **fields)
    remove_group_from_view(pool, 1)
    pool.run_for(timeout - 1)
    assert find_holder(pool, 1) == "m1"
    pool.run_for(3)
    assert find_holder(pool, 1) == "s0"
    status = pool.get_status("m1")
    assert status.state == "spare" and "its group has not connected for" in status.detail
    pool.run_for(timeout - 5)  # Its disk is the position's newest, but it does not return.
    assert find_holder(pool, 1) == "s0"


def test_timeout_doubles_with_each_replacement():
    pool = start_stall()
    pool.run_for(3 * STALLED_SECONDS - 1)
    assert find_holder(pool, 1) == "s0"
    pool.run_for(4)
    assert find_holder(pool, 1) == "m1"


@pytest.mark.parametrize("cause", ["copy", "evaluation", "closed run", "new job", "common fault"])
def test_slow_machine_keeps_its_position(cause):
    pool = start_stall()
    fields = {
        "copy": {"groups": {**pool.view.groups, 1: GroupView("round", False)}},
        "evaluation": {},
        "closed run": {"closed_groups": frozenset([1])},
        "new job": {"job_id": None},
        "common fault": {"groups": {0: pool.view.groups[0]}, "member_count": 1},
    }[cause]
    pool.view = dataclasses.replace(pool.view, **fields)
    pool.update_report("m1", program_phase="closed" if cause == "evaluation" else "open")
    pool.run_for(2 * deadlines.START_SECONDS)
    assert pool.get_positions()["s0"] is None


def test_pause_of_the_service_counts_toward_no_deadline():
    pool = start_stall()
    pool.run_for(1)
    pool.now += 2 * deadlines.START_SECONDS
    pool.run_for(10)
    assert find_holder(pool, 1) == "m1"


def test_status_names_the_machine_until_a_spare_arrives():
    pool = start_stall(spare_count=0)
    pool.run_for(STALLED_SECONDS + 5)
    assert "not replaced, since the pool has no spare" in pool.get_status("m1").detail
    pool.connect_machine(create_record("spare"))
    pool.run_for(2)
    assert find_holder(pool, 1) == "spare"


def test_machine_whose_program_has_opened_no_replica_is_replaced_first():
    pool = start_stall(group_size=2)
    pool.update_report("m3", program_phase="open")
    pool.run_for(STALLED_SECONDS + 2)
    assert (find_holder(pool, 2), find_holder(pool, 3)) == ("s0", "m3")


def test_one_spare_suffices_to_replace_each_machine_of_a_group_in_turn():
    pool = start_stall(group_size=2)
    pool.run_for(STALLED_SECONDS + 2)
    assert (find_holder(pool, 2), find_holder(pool, 3)) == ("m2", "s0")
    pool.run_for(STALLED_SECONDS + 2)
    assert (find_holder(pool, 2), find_holder(pool, 3)) == ("m3", "s0")


def test_spare_that_cannot_sync_its_position_is_replaced():
    pool = start_training(spare_count=2, has_trained=True)
    pool.blocked_names.add("s0")
    del pool.reports["m1"]
    pool.run_for(deadlines.ASSIGNMENT_SECONDS)
    assert pool.get_status("s0").position == 1
    pool.run_for(10)
    assert find_holder(pool, 1) == "s1"


@pytest.mark.parametrize("is_blocked", [False, True])
def test_member_with_failed_links_is_replaced(is_blocked):
    """A machine that never leaves its revoked position does not keep the spare waiting."""
    pool = start_stall()
    groups = {**pool.view.groups, 1: GroupView("round", True, has_failed_links=True)}
    pool.view = dataclasses.replace(pool.view, groups=groups, member_count=4)
    pool.has_fixed_launcher_ids = True
    pool.blocked_names |= {"m1"} if is_blocked else set()
    pool.run_for(deadlines.LINK_SECONDS + 1)
    assert pool.get_status("m1").position is None
    remove_group_from_view(pool, 1)
    pool.run_for(1 + deadlines.ASSIGNMENT_SECONDS * is_blocked)
    assert pool.get_positions()["s0"] == 1


@parametrize_trigger("answers_probes", False, True, "a hung start equals a slow one for 120 s")
def test_job_at_its_minimum_gets_a_spare_within_a_minute(answers_probes):
    pool = start_stall()
    if not answers_probes:
        del pool.reports["m1"]
    pool.run_for(60)
    if answers_probes:
        assert "its group has not connected for" in pool.get_status("m1").detail
    check_promise(pool.get_positions()["s0"] == 1, pool.get_positions())


def set_group_view(pool, group, group_view, **fields):
    groups = {**pool.view.groups, group: group_view}
    member_count = sum(each.is_member for each in groups.values())
    pool.view = dataclasses.replace(pool.view, groups=groups, member_count=member_count, **fields)


def test_both_ends_of_a_tied_link_are_exchanged_in_turn():
    pool = start_training(group_count=2, spare_count=2, has_trained=True)
    tied = GroupView("round", True, has_failed_links=True, tied_peers=(0,))
    for factor, expected_holders in ((1.0, ["m0", "s0"]), (0.5, ["s1", "s0"])):
        pool.view, pool.is_training = pool.get_view(), False
        set_group_view(pool, 1, tied)
        pool.run_for(factor * deadlines.LINK_SECONDS + 0.5)
        remove_group_from_view(pool, 1 if "m0" in expected_holders else 0)
        pool.run_for(1)
        assert [find_holder(pool, position) for position in (0, 1)] == expected_holders


def test_two_delays_exchange_their_common_suspect_once():
    pool = start_training(group_count=6, spare_count=2, min_replicas=6, has_trained=True)
    pool.view, pool.is_training = pool.get_view(), False
    for group in (0, 1):
        set_group_view(
            pool, group, GroupView("round", True, has_failed_links=True, tied_peers=(2,))
        )
    pool.run_for(deadlines.LINK_SECONDS / 2 + 0.5)
    assert pool.get_status("m2").position is None


@pytest.mark.parametrize("group_count", [2, 3])
def test_view_names_the_other_end_of_a_link_only_in_a_tie(group_count):
    partitioned = PartitionedJob(group_count)
    partitioned.job = recover_job(group_count, group_count)
    partitioned.cut_links([0], range(1, group_count))
    partitioned.sample_stall_kinds(15)
    groups = create_job_view(partitioned.job._machine.state, None).groups
    suspects = {index: each.tied_peers for index, each in groups.items() if each.has_failed_links}
    assert suspects == ({1: (0,)} if group_count == 2 else {0: ()})


@pytest.mark.parametrize(
    ("is_connected", "wait_seconds", "expected_holder"),
    [(True, 2 * DISK_WAIT_SECONDS, "m1"), (True, 1, "s0"), (False, 2 * DISK_WAIT_SECONDS, "s0")],
)
def test_exchanged_machine_returns_once_its_replacement_has_lacked_its_disk(
    is_connected, wait_seconds, expected_holder
):
    pool = start_stall()
    pool.run_for(STALLED_SECONDS + 2)
    pool.has_fixed_launcher_ids = True
    pool.update_report("s0", launcher_id="replacement")
    if is_connected:
        set_group_view(pool, 1, GroupView("replacement", False))
    for awaits_disks, seconds in ((True, wait_seconds), (False, 0.5)):
        pool.view = dataclasses.replace(pool.view, awaits_disks=awaits_disks)
        pool.run_for(seconds)
    assert pool.get_status(expected_holder).position == 1


@parametrize_trigger("faulty_position", 3, 2, "the service knows failed links only by group")
def test_unreachable_machine_of_a_larger_group_is_exchanged_within_a_minute(faulty_position):
    pool = start_stall(group_size=2, spare_count=2)
    set_group_view(pool, 1, GroupView("round", True, has_failed_links=True))
    pool.run_for(deadlines.LINK_SECONDS + 0.5)
    remove_group_from_view(pool, 1)  # A replacement cannot reach a faulty sibling.
    pool.run_for(60 - deadlines.LINK_SECONDS)
    positions = pool.get_positions()
    check_promise(positions[f"m{faulty_position}"] is None, positions)


@pytest.mark.parametrize(("min_replicas", "spare_count"), [(4, 1), (3, 1), (4, 0)])
def test_partly_drained_machine_is_exchanged_only_in_a_stall_with_a_spare(
    min_replicas, spare_count
):
    pool = start_training(min_replicas=min_replicas, spare_count=spare_count, has_trained=True)
    remove_group_from_view(pool, 1)
    pool.update_report("m1", program_phase="drained")
    pool.run_for(deadlines.DRAINED_SECONDS + 2)
    assert find_holder(pool, 1) == ("s0" if (min_replicas, spare_count) == (4, 1) else "m1")


def start_with_two_groups_per_machine(min_replicas, drained_names, connected_groups):
    """Machines m0 and m1 run four groups, of which only `connected_groups` have the state."""
    members = {group: GroupView("round", True) for group in range(4)}
    view = JobView(4, min_replicas, "job", (0, 5), True, groups=members, member_count=4)
    pool = ScriptedPool(view)
    pool.shape = PoolShape(1, 2)
    for name, position in {"m0": 0, "m1": 1, "s0": None, "s1": None}.items():
        pool.connect_machine(create_record(name, position), launcher_id="round", has_trained=True)
    pool.has_fixed_launcher_ids = True
    pool.run_for(5)
    for name in drained_names:
        pool.update_report(name, program_phase="drained")
    pool.view = dataclasses.replace(
        view,
        groups={group: members[group] for group in connected_groups},
        member_count=len(connected_groups),
        head_holders=frozenset(connected_groups),
    )
    return pool


@pytest.mark.parametrize("min_replicas", [3, 4])
def test_partly_drained_machine_stays_while_the_other_groups_heal_from_it(min_replicas):
    pool = start_with_two_groups_per_machine(min_replicas, ["m0"], connected_groups=[1])
    for group in (2, 3):
        set_group_view(pool, group, GroupView("round", is_member=False))
    pool.run_for(3 * deadlines.DRAINED_SECONDS)
    assert find_holder(pool, 0) == "m0"
    pool.view = dataclasses.replace(pool.view, head_holders=frozenset({1, 2, 3}))
    pool.run_for(2)
    assert pool.get_positions()["m0"] == (0 if min_replicas == 3 else None)


def test_one_of_two_partly_drained_machines_is_exchanged_and_the_other_stays_as_its_source():
    pool = start_with_two_groups_per_machine(4, ["m0", "m1"], connected_groups=[1, 3])
    pool.run_for(3 * deadlines.DRAINED_SECONDS)
    assert [pool.get_positions()[name] for name in ("m0", "m1")] == [None, 1]

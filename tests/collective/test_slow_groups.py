"""Operations in which groups own no slice. The members' link reports are injected."""

from concurrent.futures import FIRST_EXCEPTION, wait
from contextlib import closing

import numpy as np
import pytest
from collective.cluster import JOB_ID, Cluster, Round, create_segments, wait_until
from jobs.support import TIMEOUT_SECONDS

from epochfence.collective import CollectiveError, Topology, Tuning
from epochfence.collective.frames import Kind
from epochfence.collective.operation import Operation
from epochfence.collective.slow_links import STEADY_REPORT_INTERVAL, LinkReport, SlowLinks
from epochfence.protocol.records import InheritedSlices

SIZE = 20_000
SHAPES = [(Topology.DIRECT, 5), (Topology.TWO_LEVEL, 9)]


@pytest.fixture
def slow_groups(monkeypatch):
    """The groups that report a slow link, in each operation that starts."""
    groups = {1}

    def get_report(member, *, is_slow):
        return LinkReport(4.0 if member._group in groups else 1.0, 1.0)

    monkeypatch.setattr(SlowLinks, "get_own_report", get_report)
    return groups


def create_cluster(topology, group_count):
    sizes = {"min_lane_bytes": 2000, "min_resumable_bytes": 1, "min_balanced_bytes": 1}
    return closing(Cluster(range(group_count), Tuning(topology, 2, frame_bytes=8192, **sizes)))


def run_step(cluster, groups, step, attempt=0, contributors=None):
    """Return the slow groups that all members have used."""
    arrays = Round(groups, (SIZE, 3), contributors, seed=step)
    cluster.start_round(arrays, step, attempt).check_results()
    for group in groups:
        spans = cluster.members[group].finished_spans
        assert sum(span.element_count for span in spans) == SIZE + 3
    (used,) = {cluster.members[group]._reduction.slow_groups for group in groups}
    return used


@pytest.mark.parametrize(("topology", "group_count"), SHAPES)
def test_members_change_their_slices_at_the_next_step(slow_groups, topology, group_count):
    with create_cluster(topology, group_count) as cluster:
        cluster.set_epoch(1)
        expected = set()
        for step, reported in enumerate([{1}, {group_count - 1}, {0, 4}, set(), set()], 1):
            slow_groups.clear()
            slow_groups |= reported
            assert run_step(cluster, range(group_count), step) == expected
            expected = reported


@pytest.mark.parametrize(("topology", "group_count"), SHAPES)
def test_mean_has_the_same_bits_with_and_without_slow_groups(slow_groups, topology, group_count):
    generator, means = np.random.default_rng(0), set()
    inputs = {g: [generator.normal(size=SIZE).astype(np.float32)] for g in range(group_count)}
    with create_cluster(topology, group_count) as cluster:
        cluster.set_epoch(1)
        for step in (1, 2):
            (arrays := Round(range(group_count), (SIZE,))).inputs = inputs
            for group, future in cluster.start_round(arrays, step).futures.items():
                future.result(TIMEOUT_SECONDS)
                means.add(arrays.outputs[group][0].tobytes())
        assert cluster.members[0]._reduction.slow_groups == {1}
    assert len(means) == 1


def test_new_neighbor_may_connect_before_its_peer_starts(slow_groups):
    with create_cluster(Topology.TWO_LEVEL, 9) as cluster:
        cluster.set_epoch(1)
        run_step(cluster, range(9), 1)
        arrays, accepted_count = Round(range(9), (SIZE,)), len(cluster.accepted)
        cluster.start_round(arrays, 2, groups=range(3))

        def has_parked_hello():
            lanes = (lane for member in cluster.members.values() for lane in member._lanes)
            connections = (each for lane in lanes for each in list(lane._mesh.connections))
            return any(each.is_parked and each.peer is None for each in connections)

        wait_until(lambda: len(cluster.accepted) > accepted_count and has_parked_hello())
        cluster.start_round(arrays, 2, groups=range(3, 9)).check_results()


def test_operation_without_outputs_has_slow_groups(slow_groups):
    with create_cluster(Topology.DIRECT, 5) as cluster:
        cluster.set_epoch(1)
        for step in (1, 2):
            arrays = Round(range(5), (SIZE,), seed=step)
            for group, member in cluster.members.items():
                segments = create_segments(arrays.inputs[group], arrays.outputs[group])
                early = [segment._replace(output=None) for segment in segments]
                arrays.futures[group] = member.start_reduce(step, 0, early, arrays.contributors, "")
            for group, member in cluster.members.items():
                member.set_outputs(arrays.outputs[group])
            arrays.check_results()
        assert cluster.members[0]._reduction.slow_groups == {1}


@pytest.mark.parametrize("lost_group", [1, 2])
@pytest.mark.parametrize(
    ("topology", "group_count"), [(Topology.DIRECT, 7), (Topology.TWO_LEVEL, 11)]
)
def test_survivors_keep_their_slices(slow_groups, monkeypatch, topology, group_count, lost_group):
    """The interrupted step has chosen other slow groups, which not every survivor may know."""
    groups, operand_bytes = tuple(range(group_count)), {1: [], 2: []}
    survivors = [group for group in groups if group != lost_group]
    complete_receive = Operation.complete_receive

    def record_and_complete(operation, header):
        if (header.kind, header.step) == (Kind.CONTRIBUTION, 2):
            operand_bytes[header.epoch].append(header.payload_bytes)
        complete_receive(operation, header)

    monkeypatch.setattr(Operation, "complete_receive", record_and_complete)
    with create_cluster(topology, group_count) as cluster:
        cluster.set_epoch(1)
        run_step(cluster, groups, 1)
        slow_groups.symmetric_difference_update({1, 4})
        first = cluster.start_round(Round(groups, (SIZE,)), 2)
        first.check_results()
        cluster.set_epoch(2, survivors, InheritedSlices(groups, last_step=2), saved_step=1)
        arrays = Round(survivors, (SIZE,))
        arrays.inputs = {group: first.inputs[group] for group in survivors}
        arrays.expected[0] = np.mean([inputs[0] for inputs in arrays.inputs.values()], axis=0)
        cluster.start_round(arrays, 2).check_results()
        assert {cluster.members[group]._reduction.slow_groups for group in survivors} == {
            frozenset({1})
        }
        assert run_step(cluster, survivors, 3) == {4}
    assert sum(operand_bytes[2]) < sum(operand_bytes[1]) / 4


@pytest.mark.parametrize(("topology", "group_count"), [(Topology.DIRECT, 6), SHAPES[1]])
@pytest.mark.parametrize("is_restarted", [False, True])
def test_admission_has_one_step_of_equal_slices(slow_groups, topology, group_count, is_restarted):
    groups = range(group_count)
    members = tuple(groups[:-1])
    with create_cluster(topology, group_count) as cluster:
        cluster.set_epoch(1)
        run_step(cluster, groups, 1)
        cluster.set_epoch(2, members, saved_step=1)
        assert run_step(cluster, members, 2) == {1}
        if is_restarted:
            cluster.restart_member(groups[-1])
        cluster.set_epoch(3, inherited=InheritedSlices(members, last_step=3), saved_step=2)
        assert run_step(cluster, groups, 3, contributors=members) == set()
        assert run_step(cluster, groups, 4) == {1}


@pytest.mark.parametrize(("topology", "group_count"), SHAPES)
def test_disagreement_fails_one_attempt(slow_groups, topology, group_count):
    """Group 3 has missed epoch 2."""
    groups = range(group_count)
    with create_cluster(topology, group_count) as cluster:
        cluster.set_epoch(1)
        run_step(cluster, groups, 1)
        for group in set(groups) - {3}:
            cluster.members[group].set_epoch(JOB_ID, 2, cluster.addresses, saved_step=1)
        cluster.set_epoch(3, saved_step=1)
        futures = cluster.start_round(Round(groups, (SIZE,)), 2).futures.values()
        done = wait(futures, TIMEOUT_SECONDS, FIRST_EXCEPTION).done
        assert done and all(isinstance(future.exception(), CollectiveError) for future in done)
        assert run_step(cluster, groups, 2, attempt=1) == set()
        assert run_step(cluster, groups, 3, attempt=1) == {1}


def test_link_that_becomes_slow_is_found_between_rare_reports(monkeypatch):
    costs = {}
    monkeypatch.setattr(
        SlowLinks, "get_own_report", lambda m, is_slow: LinkReport(costs.get(m._group, 0.1), 1.0)
    )
    with create_cluster(Topology.DIRECT, 4) as cluster:
        cluster.set_epoch(1)
        run_step(cluster, range(4), STEADY_REPORT_INTERVAL - 2)
        costs[1] = 1.0
        steps = range(STEADY_REPORT_INTERVAL - 1, STEADY_REPORT_INTERVAL + 2)
        assert [run_step(cluster, range(4), step) for step in steps] == [set(), set(), {1}]


def test_sites_have_no_slow_groups(slow_groups):
    with create_cluster(Topology.TWO_LEVEL, 8) as cluster:
        cluster.set_epoch(1)
        run_step(cluster, range(8), 1)
        cluster.set_epoch(2, sites=((0, 1, 2, 3), (4, 5, 6, 7)), saved_step=1)
        assert [run_step(cluster, range(8), step) for step in (2, 3)] == [set(), set()]

"""The rows of the two-level topology while groups are absent."""

from collections import Counter

import pytest

from epochfence.collective.plans import build_grid_plan, split_rows
from epochfence.collective.topology import Tuning

ALL_GROUPS = tuple(range(256))


def remove_groups(absent):
    return tuple(group for group in ALL_GROUPS if group not in absent)


def list_links(groups):
    return {(group, peer) for group in groups for peer in Tuning().find_neighbors(groups, group)}


@pytest.mark.parametrize("absent", [[0], [60], [1, 32, 60, 61, 200]])
def test_few_absent_groups_need_few_new_connections(absent):
    before, after = list_links(remove_groups(absent[1:])), list_links(remove_groups(absent))
    assert len(after - before) < len(before) / 100


@pytest.mark.parametrize("absent", [[60], [60, 61], range(10), range(64, 128), range(0, 256, 2)])
def test_rows_are_balanced_and_every_frame_has_a_receiver(absent):
    groups = remove_groups(absent)
    rows = split_rows(groups, 2)
    assert tuple(sorted(group for row in rows for group in row)) == groups
    assert max(map(len, rows)) - min(map(len, rows)) <= 2
    sent, received = Counter(), Counter()
    for group in groups:
        for stage in build_grid_plan(groups, group, set(groups), range(10_007), 2, True):
            sent.update((group, item.peer, *item[1:]) for item in stage.sends)
            received.update((item.peer, group, *item[1:]) for item in stage.receives)
    assert sent == received


@pytest.mark.parametrize("length", [3, 61, 100_003])
@pytest.mark.parametrize("groups", [range(17), range(29), {*range(30)} - {7}, range(3, 64)])
def test_uneven_short_rows_send_no_more_than_a_ring(groups, length):
    groups, sent, received = tuple(sorted(groups)), Counter(), Counter()
    for group in groups:
        stages = build_grid_plan(groups, group, set(groups), range(length), 2, True)
        sends = [item for stage in stages for item in stage.sends]
        assert {item.peer for item in sends} <= Tuning().find_neighbors(groups, group)
        ring_count = 2 * length * (1 - 1 / len(groups))
        assert sum(len(item.span) for item in sends) < 1.02 * ring_count + 2 * len(groups)
        sent.update((group, *item) for item in sends)
        received.update((i.peer, group, *i[1:]) for stage in stages for i in stage.receives)
    assert sent == received

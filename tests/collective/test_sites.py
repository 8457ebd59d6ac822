"""The all-reduce of groups in several sites."""

import random
from collections import Counter
from contextlib import closing

import numpy as np
import pytest
from collective.cluster import Cluster, Round

from epochfence.collective.plans import build_site_rows, build_stages
from epochfence.collective.topology import Tuning

LENGTH = 100_003


def create_sites(sizes):
    """The groups of the sites are interleaved, and some numbers are absent."""
    groups = random.Random(0).sample(range(2 * sum(sizes)), sum(sizes))
    return tuple(tuple(sorted(groups.pop() for _ in range(size))) for size in sizes)


@pytest.mark.parametrize("sizes", [(2, 2), (12, 12), (12, 11), (5, 1), (40, 37), (4, 9, 20)])
@pytest.mark.parametrize("is_sliced", [True, False])
def test_gradient_crosses_between_two_sites_at_most_once(sizes, is_sliced):
    sites, sent, received, crossings = create_sites(sizes), Counter(), Counter(), Counter()
    indexes = {group: index for index, site in enumerate(sites) for group in site}
    for group in indexes:
        stages = build_stages(
            build_site_rows(sites, is_sliced), group, set(indexes), range(LENGTH), is_sliced
        )
        sends = [hop for stage in stages for hop in stage.sends]
        neighbors = Tuning().find_neighbors(tuple(sorted(indexes)), group, sites=sites)
        assert {hop.peer for hop in sends} <= neighbors
        sent.update((group, *hop) for hop in sends)
        received.update((hop.peer, group, *hop[1:]) for stage in stages for hop in stage.receives)
        for hop in sends:
            crossings[indexes[group], indexes[hop.peer]] += len(hop.span)
        if is_sliced and min(sizes) > 1:
            assert sum(len(hop.span) for hop in sends) < 2.3 * LENGTH
    assert sent == received
    assert max(count for (a, b), count in crossings.items() if a != b) <= 1.001 * LENGTH


@pytest.mark.parametrize("sizes", [(3, 2), (4, 1, 2), (17, 3)])
def test_mean_is_exact_for_any_contributors(sizes):
    sites = create_sites(sizes)
    groups = sorted(sum(sites, ()))
    subsets = [groups, sites[0], sites[1][:1], groups[::2], groups[1:]]
    with closing(Cluster(groups)) as cluster:
        cluster.set_epoch(1, sites=sites)
        for step, contributors in enumerate(subsets * 2):
            lengths = (7, 3) if step < len(subsets) else (LENGTH, 11)
            cluster.start_round(Round(groups, lengths, contributors, step), step).check_results()


def test_equal_inputs_have_equal_means_in_every_slice():
    """Tied weights rely on one order of the sums."""
    sites, generator = create_sites((3, 4, 3)), np.random.default_rng(0)
    groups = sorted(sum(sites, ()))
    arrays = Round(groups, (LENGTH // 100 * 100,))
    for (values,) in arrays.inputs.values():
        values[:] = np.tile(generator.normal(size=100), LENGTH // 100)
    with closing(Cluster(groups)) as cluster:
        cluster.set_epoch(1, sites=sites)
        cluster.start_round(arrays, 1).futures[groups[0]].result(60)
    rows = arrays.outputs[groups[0]][0].reshape(-1, 100)
    assert (rows == rows[0]).all()

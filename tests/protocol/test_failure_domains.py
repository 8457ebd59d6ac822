"""Stripe orders for declared failure domains."""

import random

import pytest

from epochfence.errors import ConfigurationError
from epochfence.protocol.failure_domains import (
    find_critical_domain,
    index_domains,
    list_sites,
    order_by_domain,
    parse_failure_domain,
)
from epochfence.protocol.records import order_holders


def count_domains(order, domains, rank, level=0):
    """Return the fewest domains that have the copies of one chunk."""
    names = [domains[group][rank].split("/")[level] for group in order]
    return min(len({*(names * 2)[start : start + 3]}) for start in range(len(names)))


@pytest.mark.parametrize("group_count", [3, 9, 63, 2046])
def test_alternating_zones_each_have_one_copy(group_count):
    domains = {group: [f"zone-{group % 3}"] for group in range(group_count)}
    assert count_domains(order_by_domain(domains), domains, 0) == 3


def test_order_without_domains_keeps_all_copies_in_one_zone():
    domains = {group: [f"zone-{group % 3}"] for group in range(9)}
    assert find_critical_domain(order_holders(domains), domains) == "zone-0"


@pytest.mark.parametrize("sizes", [(4, 3, 3), (5, 5), (6, 3), (4, 2), (11, 6), (2, 1, 1)])
def test_no_domain_with_two_thirds_of_the_groups_has_all_copies(sizes):
    names = [f"zone-{index}" for index, size in enumerate(sizes) for _ in range(size)]
    domains = {group: [name] for group, name in enumerate(names)}
    assert find_critical_domain(order_by_domain(domains), domains) is None


def test_two_sites_have_each_chunk_in_three_racks():
    domains = {group: [f"site-{group % 2}/rack-{group % 6}"] for group in range(24)}
    order = order_by_domain(domains)
    assert (count_domains(order, domains, 0), count_domains(order, domains, 0, 1)) == (2, 3)


@pytest.mark.parametrize("seed", range(10))
def test_copies_of_every_rank_are_separated(seed):
    generator = random.Random(seed)
    domains = {g: [f"rack-{generator.randrange(4)}" for _ in range(3)] for g in range(30)}
    order = order_by_domain(domains)
    assert sorted(order) == list(domains)
    assert min(count_domains(order, domains, rank) for rank in range(3)) >= 2


def test_domain_with_most_groups_is_named():
    domains = {group: ["large" if group else "small"] for group in range(9)}
    assert find_critical_domain(order_by_domain(domains), domains) == "large"


def test_sites_are_the_widest_domains():
    index = index_domains({0: ["b/1"], 1: ["a/1"], 2: ["b/2"], 3: []})
    assert list_sites(range(4), index) == ((3,), (1,), (0, 2))
    assert list_sites([0, 2], index) == list_sites([0, 1], index) == ()


@pytest.mark.parametrize("text", ["/rack", "site//rack", "a b", "a/b/c/d/e", "x" * 64])
def test_invalid_path_is_refused(text):
    with pytest.raises(ConfigurationError, match="is not a path such as site/rack"):
        parse_failure_domain(text)

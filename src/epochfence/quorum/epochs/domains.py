"""Applies the failure domains that the groups have reported."""

from collections.abc import Iterable
from functools import lru_cache

from epochfence.protocol.erasure_code import choose_data_count
from epochfence.protocol.failure_domains import find_critical_domain, index_domains, order_by_domain
from epochfence.protocol.records import order_holders
from epochfence.quorum.state import Group, JobState


def _list_machine_names(group: Group, level: int) -> list[str]:
    """The address stands for the machine of a rank that cannot read its id."""
    ranks = zip(group.session.machine_ids, group.session.addresses, strict=False)
    return [machine_id[level] or address.host for machine_id, address in ranks]


def list_machines(groups: list[Group]) -> dict[int, list[str]]:
    """Return each group's machines by rank.

    A machine is a kernel, since it can have several addresses and containers. Virtual machines
    that were cloned from one snapshot have equal kernel ids. If all ids are equal, the network
    namespaces therefore tell machines apart, or else the addresses.
    """
    for level in range(2):
        names = {group.id: _list_machine_names(group, level) for group in groups}
        if len(set().union(*names.values())) > 1:
            return names
    return {group.id: [address.host for address in group.session.addresses] for group in groups}


def _list_paths(groups: list[Group]) -> dict[int, list[str]]:
    """Return by group each rank's domain, followed by its machine."""
    paths, machines = {}, list_machines(groups)
    for group in groups:
        domains, names = group.session.failure_domains, enumerate(machines[group.id])
        paths[group.id] = [f"{domains[r] if domains else ''}/{name}" for r, name in names] or [""]
    return paths


def select_data_count(state: JobState, holders: tuple[int, ...]) -> int:
    return choose_data_count(holders, _list_paths([state.groups[group] for group in holders]))


def order_stripes(groups: list[Group]) -> tuple[int, ...]:
    """Return an order in which the copies of a chunk are in different domains and machines."""
    if any(group.session.failure_domains for group in groups):
        return order_by_domain(_list_paths(groups))
    machines = list_machines(groups)
    return order_holders(machines, {group: names[0] for group, names in machines.items() if names})


def record_domains(groups: Iterable[Group]) -> dict[str, tuple[int, ...]]:
    return index_domains({group.id: group.session.failure_domains for group in groups})


@lru_cache(maxsize=1)
def _find_critical_domain(
    holders: tuple[int, ...], paths: tuple[tuple[str, ...], ...]
) -> str | None:
    return find_critical_domain(holders, dict(zip(holders, paths, strict=True)))


def suggest_domains(state: JobState) -> tuple[str, ...]:
    if (epoch := state.epoch) is None or not epoch.failure_domains or not state.is_recovered:
        return ()
    paths = tuple(state.groups[group].session.failure_domains for group in epoch.holders)
    if not all(paths) or (domain := _find_critical_domain(epoch.holders, paths)) is None:
        return ()
    return (
        f"Failure domain {domain} has all copies of some chunks, so a power loss that destroys its "
        "disks would lose saved steps. Put at most two thirds of the groups into one domain.",
    )

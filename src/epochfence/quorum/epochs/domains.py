"""Applies the failure domains that the groups have reported."""

from collections.abc import Iterable
from functools import lru_cache

from epochfence.protocol.erasure_code import choose_data_count
from epochfence.protocol.failure_domains import find_critical_domain, index_domains, order_by_domain
from epochfence.protocol.records import order_holders
from epochfence.quorum.state import Group, JobState


def _list_paths(group: Group) -> list[str]:
    """Return each rank's domain, followed by its host."""
    domains, addresses = group.session.failure_domains, group.session.addresses
    return [f"{domains[r] if domains else ''}/{a.host}" for r, a in enumerate(addresses)] or [""]


def select_data_count(state: JobState, holders: tuple[int, ...]) -> int:
    return choose_data_count(holders, {g: _list_paths(state.groups[g]) for g in holders})


def order_stripes(groups: list[Group]) -> tuple[int, ...]:
    """Return an order in which the copies of a chunk are in different domains and machines."""
    sessions = {group.id: group.session for group in groups}
    if not any(session.failure_domains for session in sessions.values()):
        hosts = {
            g: session.addresses[0].host for g, session in sessions.items() if session.addresses
        }
        return order_holders(sessions, hosts)
    return order_by_domain({group.id: _list_paths(group) for group in groups})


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

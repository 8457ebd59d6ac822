"""Chooses groups that can all-reduce with each other, while some links between groups fail.

An all-reduce tests only the links of its topology. After it has failed, the groups therefore probe
each other until a step is saved. The result only narrows the next epoch; no proof depends on it.
"""

import math
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping

from epochfence.protocol.service_messages import LinksProbed, ProbeLinks
from epochfence.quorum.epochs.membership import is_admissible
from epochfence.quorum.epochs.removal import remove_member
from epochfence.quorum.state import Group, JobState, format_groups
from epochfence.quorum.state.links import Link

LINK_RETRY_SECONDS = 5.0
LINK_PROBE_SECONDS = 2.0
FIRST_PROBE_DELAY_SECONDS = 1.0
MAX_PROBED_PEERS = 64
MAX_SELECTION_RETRIES = 8
HEAL_TIMEOUT_SECONDS = 10.0
"""The wait for a heal that does not advance, or that is needed only if a passing probe is wrong."""

Graph = dict[int, set[int]]


def _create_graph(groups: Iterable[int], links: Iterable[Link]) -> Graph:
    graph: Graph = {group: set() for group in groups}
    for first, second in links:
        if first in graph and second in graph:
            graph[first].add(second)
            graph[second].add(first)
    return graph


def _extend_independent_set(state: JobState, graph: Graph, initial: set[int]) -> set[int]:
    """Greedily add the most groups to `initial` that have no link of `graph` between them."""

    def get_cost(group_id: int) -> tuple[float, ...]:
        group = state.groups[group_id]
        return (
            len(graph[group_id] & remaining),
            not state.is_responsive(group),
            not group.is_member,
            group.failures.failed_at,
            group_id,
        )

    selected = set(initial)
    remaining = {group for group, peers in graph.items() if group not in peers}
    remaining.difference_update(initial, *(graph[group] for group in initial))
    while remaining:
        unaffected = {group for group in remaining if graph[group].isdisjoint(remaining)}
        chosen = unaffected or {min(remaining, key=get_cost)}
        selected |= chosen
        remaining.difference_update(chosen, *(graph[group] for group in chosen))
    return selected


def _find_independent_set(state: JobState, graph: Graph) -> set[int]:
    """If a greedy selection lacks `min_replicas` groups, repeat it from groups that it omits.

    Its first choice may be a group of the minority that still reaches most of the majority.
    """
    best, min_replicas = _extend_independent_set(state, graph, set()), state.settings.min_replicas
    omitted = {
        group
        for group, peers in graph.items()
        if group not in best and group not in peers and len(graph) - len(peers) >= min_replicas
    }
    for _ in range(MAX_SELECTION_RETRIES):
        if len(best) >= min_replicas or not omitted:
            break
        first = min(omitted, key=lambda group: (len(graph[group]), group))
        selected = _extend_independent_set(state, graph, {first})
        best, omitted = max(best, selected, key=len), omitted - selected
    return best


def _iter_failed_links(state: JobState, since: float) -> Iterator[Link]:
    """Yield the links that fail their probes, or have ended an epoch at or after `since`."""
    evidence = state.suspicion.links
    yield from (link for link, failed_at in evidence.failed_at.items() if failed_at >= since)
    yield from ((group, peer) for group, peers in evidence.probe_failures.items() for peer in peers)


def _select_groups(
    state: JobState, ready: set[int], healing: set[int], is_failure_recent: bool
) -> set[int] | None:
    """Return at least `min_replicas` groups without a failed link between them, if there are any.

    A link may have been repaired, so the oldest failures are ignored if that is necessary.
    """
    for since in (*sorted(set(state.suspicion.links.failed_at.values())), math.inf):
        may_wait = healing and (is_failure_recent or since == math.inf)
        for candidates in (ready, ready | healing) if may_wait else (ready,):
            graph = _create_graph(candidates, _iter_failed_links(state, since))
            if len(selected := _find_independent_set(state, graph)) >= state.settings.min_replicas:
                return selected
    return None


def _remove_unreachable_member(state: JobState, group: Group, peers: set[int], reason: str) -> None:
    partner = f" with {format_groups(peers)}" if peers else ""
    remove_member(state, group, f"cannot all-reduce{partner}: {reason}")
    # It still holds the head, so the epoch that removes it would admit it again.
    group.failures.delay_admission(state.now + LINK_RETRY_SECONDS)
    group.failures.record_unreachable_peers(peers)


def _remove_members(
    state: JobState, removed: Iterable[int], graph: Graph, reasons: Mapping[Link, str]
) -> None:
    kept = set(graph).difference(removed)
    group_reasons = {group: reason for link, reason in reasons.items() for group in link}
    for group in map(state.groups.__getitem__, sorted(removed)):
        if group.is_member:
            reason = group_reasons.get(group.id, "a probe or an earlier attempt failed")
            _remove_unreachable_member(state, group, graph[group.id] & kept, reason)


def _list_candidates(state: JobState) -> list[Group]:
    return [
        group
        for group in state.configured_groups
        if (group.is_member or group.is_learner)
        and state.is_responsive(group)
        and group.session.final_step > state.saved_step
    ]


def _exclude_groups(state: JobState, reasons: Mapping[Link, str]) -> None:
    """Update the groups that the next epoch omits. If this epoch has ended, remove them."""
    evidence, candidates = state.suspicion.links, _list_candidates(state)
    ready = {
        g.id for g in candidates if g.is_member or (state.is_at_head(g) and is_admissible(state, g))
    }
    earliest = state.now - HEAL_TIMEOUT_SECONDS
    is_recent = evidence.last_failure_at > earliest
    healing = {g.id for g in candidates if is_recent or g.heal.marker_changed_at > earliest} - ready
    # These stalls may end only with another group's disk, checksum or gradient.
    needs_all = state.is_adopted_step_claimed or (state.attempt.stall is not None and not is_recent)
    if (inputs := (ready, healing, is_recent, needs_all)) != evidence.selection_inputs:
        selected = None if needs_all else _select_groups(state, ready, healing, is_recent)
        evidence.exclude_groups((ready | healing) - selected if selected else (), inputs)
    has_ended = reasons or (state.change.causes and not state.change.proposal)
    if has_ended and any(state.groups[group].is_member for group in evidence.excluded):
        graph = _create_graph(ready | healing, _iter_failed_links(state, -math.inf))
        _remove_members(state, evidence.excluded, graph, reasons)


def remove_link_cover(state: JobState, links: Mapping[Link, str]) -> None:
    """Remove few groups, so that the epoch has none of `links` and none that failed earlier."""
    evidence = state.suspicion.links
    if not evidence.failure_count:
        evidence.schedule_probes(state.now + FIRST_PROBE_DELAY_SECONDS)
        for group in state.groups:
            evidence.record_probe(group.id, group.failures.unreachable_peers)
    evidence.record_failure(links, state.now)
    _exclude_groups(state, links)
    graph = _create_graph((group.id for group in state.get_members()), links)
    _remove_members(state, graph.keys() - _find_independent_set(state, graph), graph, links)


def _send_probe(state: JobState, group: Group, peers: list[Group]) -> None:
    state.suspicion.links.start_probe(group.id, (peer.id for peer in peers))
    state.send_message([group], ProbeLinks(state.get_directory(peers)))


def _probe_all_links(state: JobState) -> None:
    """Have each group probe all others, or in a large job its next MAX_PROBED_PEERS of them."""
    evidence = state.suspicion.links
    evidence.schedule_probes(state.now + LINK_PROBE_SECONDS)
    groups = _list_candidates(state)
    if len(groups) < max(2, state.settings.min_replicas):
        return
    peer_count, start = len(groups) - 1, evidence.probe_round * MAX_PROBED_PEERS
    offsets = {1 + index % peer_count for index in range(start, start + MAX_PROBED_PEERS)}
    for index, group in enumerate(groups):
        # A leader runs one probe at a time, so this one replaces `_probe_failed_links`.
        group.failures.schedule_probe(evidence.probe_at)
        _send_probe(state, group, [groups[(index + offset) % len(groups)] for offset in offsets])


def _probe_failed_links(state: JobState) -> None:
    """Keep a group out of the epoch until it reaches the members that it could not reach."""
    for group in state.groups:
        failures = group.failures
        if not (failures.unreachable_peers and state.has_reached(failures.probe_at)):
            continue
        peers = [state.groups[p] for p in failures.unreachable_peers if state.groups[p].is_member]
        failures.record_unreachable_peers({peer.id for peer in peers})
        failures.schedule_probe(state.now + LINK_PROBE_SECONDS)
        if peers:
            _send_probe(state, group, peers)


def handle_probe_result(state: JobState, group: Group, message: LinksProbed) -> None:
    unreachable = {peer for peer in message.unreachable if 0 <= peer < len(state.groups)}
    if state.suspicion.links.failure_count:
        # An all-reduce that has started since the probe may have saturated the links.
        if not (unreachable and is_reduce_advancing(state, state.get_members())):
            state.suspicion.links.record_probe(group.id, unreachable)
        unreachable = state.suspicion.links.probe_failures.get(group.id, set())
    if not group.is_member:
        members = {peer for peer in unreachable if state.groups[peer].is_member}
        group.failures.record_unreachable_peers(members)


def find_unreachable_groups(state: JobState) -> dict[int, set[int]]:
    """Return one group of each link that still fails: the one with more failed links.

    Its value has the other ends that have as many failed links.
    """
    evidence = state.suspicion.links
    candidates = {g.id for g in _list_candidates(state)} if evidence.failure_count else set()
    if len(candidates) < state.settings.min_replicas:  # Only excluded groups probe their peers.
        return {g.id: set() for g in state.groups if g.is_learner and g.failures.unreachable_peers}
    recent = _iter_failed_links(state, state.now - HEAL_TIMEOUT_SECONDS)
    failed = {frozenset(link) for link in recent if candidates.issuperset(link)}
    counts = Counter(group for link in failed for group in link)
    unreachable: dict[int, set[int]] = {}
    for link in failed:
        *peers, suspect = sorted(link, key=lambda group: (counts[group], group))
        tied_peers = (peer for peer in peers if counts[peer] == counts[suspect])
        unreachable.setdefault(suspect, set()).update(tied_peers)
    return unreachable


def is_reduce_advancing(state: JobState, members: list[Group]) -> bool:
    timeout = state.settings.heartbeat_timeout * state.suspicion.timeout_factor
    return any(
        group.session.heartbeat.is_receiving
        and state.now - group.session.heartbeat_at < timeout / 2
        for group in members
    )


def review_links(state: JobState, members: list[Group]) -> None:
    evidence = state.suspicion.links
    if evidence.failure_count:
        # A probe could time out on a link that an all-reduce saturates.
        if state.has_reached(evidence.probe_at) and not is_reduce_advancing(state, members):
            _probe_all_links(state)
        _exclude_groups(state, {})
    _probe_failed_links(state)

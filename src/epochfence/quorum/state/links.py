"""The evidence of failed links between groups. It outlasts epochs, until a step is saved."""

import math
from collections.abc import Iterable

Link = tuple[int, int]


class LinkEvidence:
    def __init__(self) -> None:
        self.failed_at: dict[Link, float] = {}
        """By link, when it last ended an epoch. Such a link may still pass its probes."""
        self.failure_count = 0
        self.last_failure_at = -math.inf
        self.probe_failures: dict[int, set[int]] = {}
        """By group, the peers that it did not reach in its last probe of each."""
        self.probe_round = 0
        self.probe_at = -math.inf
        self._probed_peers: dict[int, set[int]] = {}
        self.excluded: frozenset[int] = frozenset()
        """The groups that the next epoch omits, so that it has no failed link."""
        self.selection_inputs: object = None
        """The arguments from which `excluded` was computed, or None after new evidence."""

    def record_failure(self, links: Iterable[Link], now: float) -> None:
        self.failed_at.update(dict.fromkeys(links, now))
        self.failure_count += 1
        self.last_failure_at, self.selection_inputs = now, None

    def schedule_probes(self, probe_at: float) -> None:
        self.probe_at = probe_at
        self.probe_round += 1

    def start_probe(self, group: int, peers: Iterable[int]) -> None:
        self._probed_peers[group] = set(peers)

    def record_probe(self, group: int, unreachable: Iterable[int]) -> None:
        previous = self.probe_failures.get(group, set())
        current = previous.difference(self._probed_peers.get(group, ())).union(unreachable)
        if current != previous:
            self.probe_failures[group], self.selection_inputs = current, None

    def exclude_groups(self, groups: Iterable[int], inputs: object) -> None:
        self.excluded, self.selection_inputs = frozenset(groups), inputs

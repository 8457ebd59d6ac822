"""Nodes that each host many groups of real clients without a data plane."""

from epochfence.testing.chaos.scenario import Scenario
from epochfence.testing.cluster import Cluster, Node


def create_lightweight_nodes(cluster: Cluster, scenario: Scenario) -> list[list[Node]]:
    raise NotImplementedError

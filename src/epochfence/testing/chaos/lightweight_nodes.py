"""Nodes that each host many groups of real clients without a data plane."""

import sys
from itertools import pairwise

from epochfence.testing.chaos.fault_schema import list_groups
from epochfence.testing.chaos.scenario import Scenario
from epochfence.testing.cluster import Cluster, Node

LIGHTWEIGHT_COMMAND = (sys.executable, "-m", "epochfence.testing.lightweight")


def split_groups(scenario: Scenario) -> list[range]:
    """Return the groups of each process. No process has both targets of a fault and others."""
    group_count, process_count = scenario.cluster.groups, scenario.cluster.lightweight_processes
    assert process_count is not None
    starts = {group_count * index // process_count for index in range(process_count + 1)}
    for fault in scenario.faults:
        targets = set(list_groups(fault.target))
        starts |= targets ^ {group + 1 for group in targets}
    return [range(start, stop) for start, stop in pairwise(sorted(starts))]


def create_lightweight_nodes(cluster: Cluster, scenario: Scenario) -> list[list[Node]]:
    """Return the one node of each group."""
    command = [
        *LIGHTWEIGHT_COMMAND,
        f"--compute-seconds={scenario.workload.compute_seconds}",
        f"--heal-seconds={scenario.cluster.copy_seconds or 0}",
    ]
    if scenario.cluster.final_step:
        command.append(f"--final-step={scenario.cluster.final_step}")
    members: list[list[Node]] = []
    for groups in split_groups(scenario):
        node = cluster.create_member(
            groups[0], 0, command=[*command, f"--groups={groups[0]}-{groups[-1]}"]
        )
        node.name = f"groups-{groups[0]}-{groups[-1]}"
        members += [[node]] * len(groups)
    return members

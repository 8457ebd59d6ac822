"""Each side of a partition replaces all machines of the other, which looks like two lost disks."""

import pytest
from scenarios.runner import ScenarioRunner

from epochfence.testing.simulator.invariants import InvariantError


@pytest.mark.xfail(
    strict=True, raises=InvariantError, reason="neither side has a record of the other's epochs"
)
def test_four_replacements_fork_no_job_of_four_groups():
    ScenarioRunner(seed=0).run_script(
        """job group_count=4 min_replicas=3 service_count=2
        start A,0,1,2,3
        save-steps A 0,1,2,3
        replace-machine 2
        replace-machine 3
        start 2,3
        wait A epoch>1
        save-steps A 0,1,2,3 10
        lose-disk A,0,1
        restore-machine 2
        restore-machine 3
        start B,0,1,2,3
        sleep 40"""
    )

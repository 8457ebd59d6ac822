"""Old group disks lose no saved step: one beside the service's log, and several without it."""

import pytest
from scenarios.runner import ScenarioRunner

OPERATOR_COMMANDS = {"lose-disk": "force-unproven A", "power-off": ""}


@pytest.mark.parametrize("service_fault", ["lose-disk", "power-off"])
@pytest.mark.parametrize(("restarted_groups", "absent_group"), [("1,2", 0), ("0,1", 2)])
def test_bare_majority_with_an_old_disk_waits(service_fault, restarted_groups, absent_group):
    ScenarioRunner(seed=0).run_script(f"""
        job group_count=3 min_replicas=2
        start A,0,1,2
        save-steps A 0,1,2
        copy-disk 1
        kill 2
        save-steps A 0,1
        {service_fault} A
        power-off 0
        restore-disk 1
        start A,{restarted_groups}
        sleep 40
        expect A stall_kind=recovering 'stall_reason~waiting for group {absent_group},'
        start {absent_group}
        {OPERATOR_COMMANDS[service_fault]}
        save-steps A 0,1,2
    """)


@pytest.mark.parametrize("service_fault", ["lose-disk", "power-off"])
def test_majority_of_an_even_count_resumes_with_an_old_disk(service_fault):
    ScenarioRunner(seed=0).run_script(f"""
        job group_count=4 min_replicas=3
        start A,0,1,2,3
        save-steps A 0,1,2,3
        copy-disk 1
        kill 3
        save-steps A 0,1,2
        {service_fault} A
        power-off 0,2
        restore-disk 1
        start A,1,2,3
        {OPERATOR_COMMANDS[service_fault]}
        save-steps A 1,2,3
    """)


def test_two_old_disks_lose_no_step():
    ScenarioRunner(seed=0).run_script("""
        job group_count=4 min_replicas=3
        start A,0,1,2,3
        save-steps A 0,1,2,3
        copy-disk 1
        copy-disk 2
        kill 3
        save-steps A 0,1,2
        lose-disk A
        power-off 0
        restore-disk 1
        restore-disk 2
        start A,1,2,3
        sleep 60
        expect A stall_kind=recovering 'stall_reason~waiting for group 0' stall_reason~--force
    """)

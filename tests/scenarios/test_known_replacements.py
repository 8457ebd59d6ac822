"""A replaced machine returns after its replacement has saved steps."""

from jobs.known_issues import check_promise, parametrize_trigger
from scenarios.runner import ScenarioRunner

from epochfence.testing.simulator.invariants import InvariantError

SCENARIO = """job group_count=3 min_replicas=2 service_count=2 has_launchers=true
start A,0,1,2
save-steps A 0,1,2
copy-disk 1
replace-machine 1
{disk_command}
save-steps A 0,2
start 1
save-steps A 0,1,2
reach 2 B
save-steps A 0,1 10
power-off A,0
restore-machine 1
start B,1
"""


@parametrize_trigger(
    "disk_command", "", "start 1\nrestore-disk 1", "only an empty disk shows a replacement"
)
def test_replaced_machine_completes_no_proof(tmp_path, disk_command):
    path, runner = tmp_path / "scenario.txt", ScenarioRunner(0)
    path.write_text(SCENARIO.format(disk_command=disk_command))
    runner.run_file(path)
    violation = None
    try:
        runner.world.run_until(runner.world.now + 40)
    except InvariantError as error:
        violation = error
    check_promise(violation is None, violation)

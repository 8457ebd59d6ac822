"""A service keeps running while another one continues its job, and stops it in order."""

import pytest
from scenarios.test_known_omissions import get_status
from scenarios.test_known_recoveries import permit_next_run
from scenarios.test_store_identity import set_options
from scenarios.test_witness import erase_machines, start_job


def run_until_step(runner, service, final_step):
    runner.job.final_step = final_step
    permit_next_run(runner)
    runner.run_script(f"reach 0,1,2 {service}\nstart {service},0,1,2\nsleep 50")


@pytest.mark.parametrize("other_steps", [[42], [42, 44]])
def test_end_of_another_deployments_run_does_not_end_the_new_run(other_steps):
    runner, _ = start_job(options="""final_step=40 'run_id="run"'""")
    runner.run_script("wait A upload.is_sealed=True\nsleep 5\nblock A B\nblock B A")
    for step in other_steps:
        run_until_step(runner, "B", step)
    assert runner.job.invariants.saved_step == other_steps[-1]
    runner.run_script("kill B")
    erase_machines(runner, 0, 1, 2)
    run_until_step(runner, "A", 60)
    assert get_status(runner).saved_step == 60


def continue_beside_partitioned_service():
    """Service A does not notice that B takes over groups 1 and 2."""
    runner, store = start_job()
    set_options(runner, upload_interval=5)
    runner.run_script("sleep 5\nblock A B\nblock B A\nreach 0,1,2 B\npower-off 0")
    runner.run_script("start B\nsave-steps B 1,2 30")
    return runner, store


def return_to_first_service(runner):
    runner.run_script("kill B")
    erase_machines(runner, 1, 2)
    permit_next_run(runner)
    runner.run_script("reach 0,1,2 A\nstart 0,1,2\nsleep 50")


def test_partitioned_service_resumes_from_the_seal_of_its_successor():
    runner, store = continue_beside_partitioned_service()
    runner.world.blocked.add(("operator", "service-0"))
    runner.run_script("drain 1 --force\ndrain 2 --force\nsleep 10")
    sealed_step = store.index.uploads[-1].step
    assert store.index.is_sealed and sealed_step == runner.job.invariants.saved_step
    return_to_first_service(runner)
    status = get_status(runner)
    assert status.saved_step > sealed_step, status.stall_reason


def test_force_on_a_partitioned_service_keeps_the_upload_of_its_successor():
    runner, store = continue_beside_partitioned_service()
    runner.run_script("sleep 10\npower-off 1,2")
    upload = store.index.uploads[-1]
    assert upload.step > get_status(runner).saved_step
    return_to_first_service(runner)
    runner.run_script("abandon-history\nforce A\nsleep 10")
    runner.run_script("expect A 'stall_reason~has not stopped in order'")
    runner.run_script("force A\nsleep 3\nexpect A counters.epochs>1\nsave-steps A 0,1,2")
    assert runner.job.invariants.last_epoch.base_commit.value == upload.commit.value

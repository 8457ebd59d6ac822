"""Jobs that share an address and a token never take each other's processes or data."""

import shutil
import signal
import sys
import time

from jobs.support import iter_free_ports
from launcher.commands import create_program_command, wait_for_steps

from epochfence.group.dialer import REFUSAL_TIMEOUT_SECONDS

PROGRAM = """
import sys, numpy as np
from epochfence import Replica
state = {"weights": np.full(1, float(sys.argv[1]))}
with Replica(state, lambda state, gradients, _: state["weights"].__iadd__(1)) as replica:
    for step in replica.iter_steps(3):
        replica.submit_gradients({"weights": np.ones(1)})
print(state["weights"][0])
"""


def test_machine_of_another_allocation_joins_only_with_the_run_id(workspace):
    program = create_program_command()
    first = workspace.start_command("run", "--groups=2", "--group=0", *program, SLURM_JOB_ID=11)
    quorum = first.wait_for_address()
    join = ("run", f"--quorum={quorum}", "--group=1", "--data-dir=second")
    refused = workspace.run_command(*join, *program, exit_code=4, SLURM_JOB_ID=12)
    assert "run id '12', but the service has '11'" in refused.stderr
    variables = {"EPOCHFENCE_QUORUM": quorum, "EPOCHFENCE_GROUP": 1, "SLURM_JOB_ID": 12}
    member = workspace.start_program(sys.executable, "-c", PROGRAM, 0, environment=variables)
    assert member.wait_for_exit() == 1 and "run id '12'" in member.stderr

    second = workspace.start_command(*join, "--run-id=11", *program, SLURM_JOB_ID=12)
    job_id = wait_for_steps(quorum, 0, 1).job_id
    second.process.send_signal(signal.SIGKILL)
    second.wait_for_exit()
    workspace.start_command(*join, *program, SLURM_JOB_ID=13)  # Its disk names the job.
    assert wait_for_steps(quorum, 0, 1).job_id == job_id


def test_resubmitted_job_resumes(workspace):
    for run_id, steps in ((21, 3), (22, 5)):
        program = create_program_command(steps=steps)
        workspace.run_command("run", "--data-dir=data", *program, SLURM_JOB_ID=run_id)
    assert [event.weight for event in workspace.get_events("finished")] == [-3, -5]


def test_launcher_does_not_take_the_finish_of_another_job_for_its_own(workspace):
    service, quorum = workspace.start_service(1)
    run = ("run", f"--quorum={quorum}")
    launcher = workspace.start_command(*run, "--data-dir=first", *create_program_command())
    wait_for_steps(quorum, 0)
    launcher.process.send_signal(signal.SIGSTOP)
    service.process.kill()
    workspace.start_program("kill", "-9", *launcher.get_child_pids()).wait_for_exit()
    service.wait_for_exit()
    workspace.start_service(1, f"--listen={quorum}", "--data-dir=other-service")
    workspace.run_command(*run, "--data-dir=other", *create_program_command(steps=3))
    launcher.process.send_signal(signal.SIGCONT)
    assert launcher.wait_for_exit() != 0
    assert "but the remote side runs job" in launcher.stderr
    assert "finished at saved step" not in launcher.stderr


def test_new_service_and_new_weights_do_not_revive_the_job_in_the_default_directory(workspace):
    quorum = f"127.0.0.1:{next(iter_free_ports())}"

    def run_job(initial_weight):
        service, _ = workspace.start_service(1, f"--listen={quorum}")
        variables = {"EPOCHFENCE_QUORUM": quorum, "EPOCHFENCE_GROUP": 0}
        member = workspace.start_program(
            sys.executable, "-c", PROGRAM, initial_weight, environment=variables
        )
        member.wait_for_exit()
        service.process.kill()
        service.wait_for_exit()
        shutil.rmtree(workspace.directory / "service")
        return member

    assert run_job(0).stdout == "3.0\n"
    refused = run_job(100)
    assert refused.stdout == "" and ".epochfence/127.0.0.1-" in refused.stderr
    assert run_job(0).stdout == "3.0\n"  # The service has merely lost its disk.


def test_launcher_waits_for_its_service_while_another_job_has_a_listed_address(workspace):
    _, foreign = workspace.start_service(1, "--run-id=other")
    own = f"127.0.0.1:{next(iter_free_ports())}"
    options = (f"--quorum={foreign},{own}", "--run-id=own", "--data-dir=data")
    launcher = workspace.start_command("run", *options, *create_program_command(steps=3))
    launcher.wait_for_matches("waiting for the job's quorum service")
    time.sleep(REFUSAL_TIMEOUT_SECONDS + 1)
    workspace.start_service(1, f"--listen={own}", "--run-id=own", "--data-dir=own-service")
    assert launcher.wait_for_exit() == 0


def test_empty_service_adopts_a_running_job_only_with_its_run_id(workspace):
    service, quorum = workspace.start_service(1, "--run-id=own")
    options = (f"--quorum={quorum}", "--run-id=own", "--data-dir=data")
    launcher = workspace.start_command("run", *options, *create_program_command())
    job_id = wait_for_steps(quorum, 0).job_id
    service.process.kill()
    service.wait_for_exit()
    service, _ = workspace.start_service(1, f"--listen={quorum}", "--data-dir=other-service")
    launcher.wait_for_matches("the service has no job and run id 'service-directory-")
    service.process.kill()
    service.wait_for_exit()
    workspace.start_service(1, f"--listen={quorum}", "--run-id=own", "--data-dir=replacement")
    assert wait_for_steps(quorum, 0).job_id == job_id


def test_job_without_a_run_id_accepts_an_empty_service_only_on_its_own_directory(workspace):
    def kill_service(service):
        service.process.kill()
        service.wait_for_exit()

    service, quorum = workspace.start_service(1)
    options = (f"--quorum={quorum}", "--data-dir=data")
    launcher = workspace.start_command("run", *options, *create_program_command())
    job_id = wait_for_steps(quorum, 0).job_id
    kill_service(service)
    service, _ = workspace.start_service(1, f"--listen={quorum}", "--data-dir=other-service")
    option = launcher.wait_for_matches(r"start it with (--run-id=[\w-]+)")[0]
    kill_service(service)
    shutil.rmtree(workspace.directory / "service")
    service, _ = workspace.start_service(1, f"--listen={quorum}")
    assert wait_for_steps(quorum, 0).job_id == job_id
    kill_service(service)
    workspace.start_service(1, f"--listen={quorum}", "--data-dir=replacement", option)
    assert wait_for_steps(quorum, 0).job_id == job_id

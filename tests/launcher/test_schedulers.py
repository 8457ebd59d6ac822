"""Several launchers in one job. Each stands for a machine."""

import os
import re
import shutil
import signal
import sys
import time
from pathlib import Path

import pytest
import yaml
from launcher.commands import REPOSITORY, create_program_command, wait_for_result, wait_for_steps

from epochfence.launcher.environment import reserve_port
from epochfence.launcher.group import OWN_DRAIN_SECONDS
from epochfence.protocol.records import parse_addresses
from epochfence.transport.client import fetch_status

FAKE_SRUN = """#!/usr/bin/env bash
while [[ $1 == --* ]]; do
    [[ $1 == --output=* ]] && output=${1#*=}
    shift
done
for index in 0 1 2 3; do
    SLURM_PROCID=$index SLURM_LOCALID=0 SLURM_STEP_NUM_TASKS=4 "$@" >"${output/\\%t/$index}" &
done
for index in 0 1 2 3; do wait -n || exit; done
"""
EXAMPLE = (sys.executable, str(REPOSITORY / "examples/train_numpy.py"), "--steps=20")


def start_launcher(workspace, quorum, index, *options, **program):
    arguments = (f"--quorum={quorum}", "--group-size=2", f"--data-dir=machine-{index}", *options)
    command = create_program_command(**program)
    return workspace.start_command("run", *arguments, *command, SLURM_PROCID=index, SLURM_NTASKS=4)


def test_group_on_two_machines_restarts_together_with_a_fresh_rendezvous(workspace):
    pytest.importorskip("torch")
    service, quorum = workspace.start_service(2, "--min-replicas=1")
    for index in range(4):
        start_launcher(workspace, quorum, index, uses_torch=index >= 2)
    wait_for_steps(quorum, 0, 1)
    service.process.kill()
    service.wait_for_exit()
    workspace.start_service(2, "--min-replicas=1", f"--listen={quorum}")
    wait_for_steps(quorum, 0, 1)
    assert len(workspace.get_events("started")) == 4

    os.kill(workspace.wait_for_event("started", group=1, rank=1).pid, signal.SIGKILL)
    for rank in range(2):
        assert workspace.wait_for_event("reduced", group=1, rank=rank, restart_count=1).total == 3
    wait_for_steps(quorum, 0, 1)
    assert len(workspace.get_events("started", group=0)) == 2
    ports = [event.variables["MASTER_PORT"] for event in workspace.get_events("started", group=1)]
    assert ports[0] == ports[1] != ports[2] == ports[3]


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGKILL])
def test_replaced_machine_rejoins_its_group(workspace, number):
    _, quorum = workspace.start_service(2, "--min-replicas=1")
    launchers = [start_launcher(workspace, quorum, index) for index in range(4)]
    wait_for_steps(quorum, 0, 1)
    launchers[2].process.send_signal(number)
    launchers[2].wait_for_exit()
    wait_for_steps(quorum, 0)
    start_launcher(workspace, quorum, 2)
    wait_for_steps(quorum, 0, 1)
    assert len(workspace.get_events("started", group=1, rank=1)) == 2


@pytest.mark.parametrize("index", [2, 3])
def test_every_launcher_of_a_group_drains_it_through_the_service(workspace, index):
    service, quorum = workspace.start_service(2, "--min-replicas=1")
    launchers = [start_launcher(workspace, quorum, i, ignores_sigterm=True) for i in range(4)]
    wait_for_steps(quorum, 0, 1)
    launchers[index].process.terminate()
    assert launchers[index].wait_for_exit() == 143
    service.wait_for_matches("group 1 was drained")
    assert "--drain-timeout" not in launchers[index].stderr


@pytest.mark.parametrize("is_member_signalled", [False, True])
def test_launcher_of_a_higher_rank_drains_its_group_with_rank_scope(workspace, is_member_signalled):
    service, quorum = workspace.start_service(2, "--min-replicas=1")
    launchers = [start_launcher(workspace, quorum, i, "--restart-scope=rank") for i in range(4)]
    wait_for_steps(quorum, 0, 1)
    if is_member_signalled:  # As by Slurm. The drain then waits for group 0's step.
        workspace.set_flag("pause-0")
        workspace.wait_for_event("paused")
        wait_for_result(  # Until this commit, the previous step's boundary would end the drain.
            lambda: any(
                event.index - 1 == fetch_status(parse_addresses(quorum)).saved_step
                for event in workspace.get_events("paused")
            ),
            "the commit before the paused step",
        )
        os.kill(workspace.wait_for_event("started", group=1, rank=1).pid, signal.SIGTERM)
    launchers[3].process.terminate()
    if is_member_signalled:
        time.sleep(4 * OWN_DRAIN_SECONDS)
        (workspace.directory / "pause-0").unlink()
    assert launchers[3].wait_for_exit() == 143
    service.wait_for_matches("group 1 was drained")
    assert "--drain-timeout" not in launchers[3].stderr
    wait_for_steps(quorum, 0)
    start_launcher(workspace, quorum, 3, "--restart-scope=rank")
    wait_for_steps(quorum, 0, 1)


def test_torchrun_starts_one_launcher_per_member(workspace):
    pytest.importorskip("torch")
    _, quorum = workspace.start_service(2)
    torchrun = (sys.executable, "-m", "torch.distributed.run", "--nproc-per-node=4")
    rendezvous = ("--rdzv-backend=c10d", "--rdzv-endpoint=127.0.0.1:0", "--local-addr=127.0.0.1")
    launcher = ("-m", "epochfence", "run", f"--quorum={quorum}", "--group-size=2")
    program = create_program_command(steps=5, uses_torch=True)
    assert workspace.start_program(*torchrun, *rendezvous, *launcher, *program).wait_for_exit() == 0
    assert [event.total for event in workspace.get_events("reduced")] == [3] * 4
    assert [event.weight for event in workspace.get_events("finished")] == [-5] * 4
    variables = workspace.wait_for_event("started", group=1, rank=1).variables
    assert [variables[name] for name in ("RANK", "WORLD_SIZE", "LOCAL_RANK")] == ["1", "2", "3"]


def test_slurm_example_with_simulated_commands(workspace):
    for name, text in {"srun": FAKE_SRUN, "scontrol": "#!/bin/sh\necho 127.0.0.1\n"}.items():
        (workspace.directory / name).write_text(text)
        (workspace.directory / name).chmod(0o755)
    with reserve_port(None) as reservation:
        environment = {
            "PATH": f"{workspace.directory}:{Path(sys.executable).parent}:{os.environ['PATH']}",
            "SLURM_JOB_ID": 1,
            "SLURM_JOB_NODELIST": "node[1-4]",
            "GROUP_COUNT": 2,
            "LISTEN_HOST": "127.0.0.1",
            "QUORUM_PORT": reservation.getsockname()[1],
        }
        script = REPOSITORY / "examples/slurm/train.sbatch"
        batch = workspace.start_program("bash", script, *EXAMPLE, environment=environment)
        assert batch.wait_for_exit() == 0
    outputs = [path.read_text() for path in workspace.directory.glob("slurm-*.out")]
    assert [text.count("finished with error") for text in outputs] == [1] * 4


def test_slurm_example_keeps_its_run_id_when_it_is_submitted_again(workspace):
    for name, text in {"srun": 'echo "$EPOCHFENCE_RUN_ID"', "scontrol": "echo 127.0.0.1"}.items():
        (workspace.directory / name).write_text(f"#!/bin/sh\n{text}\n")
        (workspace.directory / name).chmod(0o755)

    def submit_job(job_id, data_directory):
        environment = {
            "PATH": f"{workspace.directory}:{os.environ['PATH']}",
            "SLURM_JOB_ID": job_id,
            "SLURM_JOB_NODELIST": "node1",
            "DATA_DIRECTORY": data_directory,
        }
        script = REPOSITORY / "examples/slurm/train.sbatch"
        batch = workspace.start_program("bash", script, environment=environment)
        assert batch.wait_for_exit() == 0
        return batch.stdout.strip()

    assert submit_job(1, "first") == submit_job(2, "first") != submit_job(3, "second")


def load_kubernetes_specs():
    manifests = yaml.safe_load_all((REPOSITORY / "examples/kubernetes/job.yaml").read_text())
    return {manifest["kind"]: manifest["spec"] for manifest in manifests}


def test_kubernetes_example_adds_no_delay_to_the_node_grace_period():
    """`benchmarks/kubernetes_replacement.py` measures the effect of these fields."""
    specs = load_kubernetes_specs()
    for kind in ("Deployment", "Job"):
        tolerations = specs[kind]["template"]["spec"]["tolerations"]
        assert {entry["key"]: entry["tolerationSeconds"] for entry in tolerations} == {
            "node.kubernetes.io/unreachable": 0,
            "node.kubernetes.io/not-ready": 0,
        }
    assert specs["Job"]["podReplacementPolicy"] == "TerminatingOrFailed"
    assert specs["Job"]["template"]["spec"]["readinessGates"]


def test_kubernetes_example_commands(workspace):
    specs = load_kubernetes_specs()
    (workspace.directory / "token").write_text("the-token-of-this-test\n")

    def get_arguments(kind):
        command = specs[kind]["template"]["spec"]["containers"][0]["command"]
        return command[1 : command.index("--") if "--" in command else None]

    # A repeated option overrides the earlier one.
    addresses = ("--listen=127.0.0.1:0", "--http=127.0.0.1:0")
    paths = ("--data-dir=data", "--token-file=token")
    store = f"--checkpoint-url=file://{workspace.directory}/store"

    def start_pod(index, quorum, *options):
        arguments = [
            argument.replace("=/data", "=data").replace("$(JOB_COMPLETION_INDEX)", str(index))
            for argument in get_arguments("Job")
        ]
        arguments += ["--token-file=token", f"--quorum={quorum}", "--", *EXAMPLE, *options]
        return workspace.start_command(*arguments, JOB_COMPLETION_INDEX=index, OMP_NUM_THREADS=1)

    def run_job(*options):
        service = workspace.start_command(*get_arguments("Deployment"), *addresses, *paths, store)
        quorum = service.wait_for_address()
        pods = [start_pod(index, quorum, *options) for index in range(specs["Job"]["completions"])]
        assert [pod.wait_for_exit() for pod in pods] == [0] * 9
        groups = re.findall(r"group (\d) finished", "".join(pod.stdout for pod in pods))
        assert sorted(groups) == list("00112233")
        service.process.terminate()
        service.wait_for_exit()
        return service

    run_job()
    shutil.rmtree(workspace.directory / "data")
    assert re.search("resumes as job .* from the upload", run_job("--steps=60").stderr)

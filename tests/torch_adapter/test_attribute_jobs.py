"""Heals and rollbacks of a job in which one step has changed a module attribute."""

import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import pytest
from jobs.support import wait_for_result

from epochfence.protocol.service_messages import RollBackJob
from epochfence.testing.cluster import Cluster
from epochfence.transport.client import send_command

REFUSAL = "ProgramRefusedError: the program has undeclared state: model.temperature is 0.5"


@pytest.fixture
def start_cluster(tmp_path):
    with ExitStack() as clusters:

        def start(name, group_count, **keywords):
            worker = Path(__file__).with_name("attribute_worker.py")
            command = [sys.executable, str(worker), str(tmp_path), name]
            cluster = Cluster(tmp_path, group_count=group_count, command=command, **keywords)
            clusters.enter_context(cluster).start_all()
            cluster.wait_for_groups(range(group_count))
            return cluster

        yield start


def change_attribute(cluster):
    (path := cluster.directory / "change").touch()
    wait_for_result(lambda: not path.exists(), "the change")
    return cluster.wait_for_step(cluster.wait_until(lambda _: True).saved_step + 5)


def wait_for_error(cluster, member):
    member.is_exit_expected = True
    assert cluster.wait_for_exit(member) != [0]
    return member.read_log()


@pytest.mark.parametrize("name", ["temperature", "best_score"])
def test_group_that_has_missed_the_change_is_restarted_and_checked(start_cluster, name):
    cluster = start_cluster(name, 2, min_replicas=1)
    (member,) = cluster.get_members(1)
    cluster.pause(member)
    cluster.wait_for_groups([0])
    change_attribute(cluster)
    cluster.resume(member)
    assert f"RestartRequiredError: model.{name} is 0.5" in wait_for_error(cluster, member)
    cluster.wait_for_groups([0])
    cluster.start(member)
    if name == "temperature":
        assert REFUSAL in wait_for_error(cluster, member)
    else:
        cluster.wait_for_step(cluster.wait_for_groups([0, 1]).saved_step + 5)
        assert member.is_running


def test_rollback_before_the_change_restarts_the_process(start_cluster):
    cluster = start_cluster("temperature", 1, service_options={"retained_checkpoints": 64})
    (member,), status = cluster.get_members(0), change_attribute(cluster)
    command = RollBackJob(status.job_id, 0, (0, 0))
    with ThreadPoolExecutor() as executor:  # The command waits for a step.
        answer = executor.submit(send_command, cluster.addresses, cluster.token, command, 60)
        log = wait_for_error(cluster, member)
        cluster.start(member)
    assert "RestartRequiredError: model.temperature is 1.0 in the job and 0.5 in this" in log
    assert answer.result().is_successful


@pytest.mark.parametrize("name", ["temperature", "best_score"])
def test_resume_checks_each_rank(start_cluster, name):
    cluster = start_cluster(name, 1, group_size=2)
    saved_step, members = change_attribute(cluster).saved_step, cluster.get_members(0)
    cluster.kill(*members)
    (cluster.directory / "rendezvous").unlink()
    cluster.start(*members)
    if name == "temperature":
        members[0].is_exit_expected = True
        assert REFUSAL in wait_for_error(cluster, members[1])
    else:
        cluster.wait_for_step(saved_step + 50)

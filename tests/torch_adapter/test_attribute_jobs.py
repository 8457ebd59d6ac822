"""Jobs of several groups or ranks, in which one step changes a module attribute."""

import sys
from contextlib import ExitStack
from pathlib import Path

import pytest
from jobs.support import wait_for_result

from epochfence.protocol.service_messages import RollBackJob
from epochfence.testing.cluster import Cluster
from epochfence.transport.client import send_command

REFUSAL = "the program has undeclared state: an earlier step has changed model.temperature"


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


def wait_for_more_steps(cluster):
    return cluster.wait_for_step(cluster.wait_until(lambda _: True).saved_step + 5)


def wait_for_error(cluster, member):
    member.is_exit_expected = True
    assert cluster.wait_for_exit(member) != [0]
    return member.read_log()


@pytest.mark.parametrize("name", ["temperature", "best_score"])
def test_change_is_refused_unless_a_paused_group_may_miss_it(start_cluster, name):
    cluster = start_cluster(name, 2, min_replicas=1)
    (changed,), (paused,) = cluster.get_members(0), cluster.get_members(1)
    cluster.pause(paused)
    cluster.wait_for_groups([0])
    changed.is_exit_expected = name == "temperature"
    change_attribute(cluster)
    if name == "temperature":
        assert REFUSAL in wait_for_error(cluster, changed)
    else:
        wait_for_more_steps(cluster)
        cluster.resume(paused)
        cluster.wait_for_step(cluster.wait_for_groups([0, 1]).saved_step + 5)
        assert paused.is_running


@pytest.mark.parametrize("name", ["temperature", "best_score"])
def test_all_ranks_repeat_a_step_for_the_change_of_one_rank(start_cluster, name):
    cluster = start_cluster(name, 1, group_size=2)
    for member in (members := cluster.get_members(0)):
        member.is_exit_expected = name == "temperature"
    change_attribute(cluster)
    if name == "temperature":
        assert REFUSAL in wait_for_error(cluster, members[1])
        return
    saved_step = wait_for_more_steps(cluster).saved_step
    cluster.kill(*members)
    (cluster.directory / "rendezvous").unlink()
    cluster.start(*members)
    cluster.wait_for_step(saved_step + 50)


def test_rollback_before_a_change_without_an_effect_keeps_the_process(start_cluster):
    cluster = start_cluster("best_score", 1, service_options={"retained_checkpoints": 64})
    change_attribute(cluster)
    command = RollBackJob(wait_for_more_steps(cluster).job_id, 0, (0, 0))
    assert send_command(cluster.addresses, cluster.token, command, 120).is_successful
    wait_for_more_steps(cluster)
    assert cluster.get_members(0)[0].is_running

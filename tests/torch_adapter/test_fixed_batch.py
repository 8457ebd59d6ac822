"""A fixed global batch gives one result for every number of groups, and through a kill."""

import sys

import pytest
import torch
from torch_adapter import accumulating_worker as worker
from torch_adapter.test_program_jobs import ENVIRONMENT, assert_exit_code
from torch_adapter.test_replica import cluster as cluster

from epochfence import ConfigurationError
from epochfence.testing.cluster import Cluster
from epochfence.torch import Replica


def train_model(directory, group_count, group_size, *words, **options):
    """Group 1, if there is one, is killed and stays down."""
    with Cluster(
        directory,
        group_count=group_count,
        group_size=group_size,
        command=[sys.executable, worker.__file__, str(directory), *words],
        environment=ENVIRONMENT,
        service_options={"batches_per_step": "4,4:7", "heartbeat_timeout": 30, **options},
    ) as cluster:
        cluster.start_all()
        assert_exit_code(cluster, cluster.get_members(0), 0)
    return torch.load(directory / "state-0-0.pt")


@pytest.mark.parametrize(("group_size", "source"), [(1, "table"), (2, "streams")])
def test_result_is_independent_of_the_groups_and_of_the_loop(tmp_path, group_size, source):
    expected = train_model(tmp_path / "one", 1, group_size, source)
    assert expected["batch_count"] == 3 * 4 + 9 * 7
    actual = train_model(tmp_path / "three", 3, group_size, source, "lists")
    torch.testing.assert_close(actual, expected, rtol=1e-12, atol=1e-12)


@pytest.mark.parametrize(("group_size", "source"), [(2, "table"), (1, "streams")])
def test_reproducible_result_is_identical(tmp_path, group_size, source):
    words = group_size, source, "float32"
    expected = train_model(tmp_path / "one", 1, *words, reproducible=True)
    actual = train_model(
        tmp_path / "three", 3, *words, "lists", reproducible=True, audit_interval=2
    )
    torch.testing.assert_close(actual, expected, rtol=0, atol=0)


def test_reproducible_job_refuses_small_state_that_depends_on_a_list(tmp_path):
    options = {"batches_per_step": 1, "reproducible": True}
    with Cluster(tmp_path, group_count=1, command=["true"], service_options=options) as cluster:
        cluster.start(cluster.services[0])
        model, counts = worker.Model(), {"tokens": 0}
        settings = {
            "quorum": str(cluster.addresses[0]),
            "group": 0,
            "data_dir": tmp_path / "member",
        }
        optimizer = torch.optim.SGD(model.parameters())
        with Replica(model, optimizer, state={"counts": counts}, **settings) as replica:
            for _ in next(replica.iter_steps(1, accumulate=True)).batch_indexes:
                counts["tokens"] += 1
                replica.backward(model(worker.SAMPLES))
            with pytest.raises(ConfigurationError, match="depend on this group's list"):
                replica.submit_gradients()


@pytest.mark.parametrize("subject", ["buffer 'temperature'", "a parameter's grad"])
def test_change_after_the_last_batch_is_refused(cluster, subject):
    model = worker.Model()
    with Replica(model, torch.optim.SGD(model.parameters())) as replica:
        next(replica.iter_steps(1, accumulate=True))
        replica.backward(model(worker.SAMPLES))
        if "buffer" in subject:
            model.temperature += 1
        else:
            model.zero_grad()
            model[0].weight.sum().backward()
        with pytest.raises(ConfigurationError, match=f"{subject} changed after the step's last"):
            replica.submit_gradients()

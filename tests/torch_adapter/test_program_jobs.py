"""Jobs with kills and heals equal the same program without epochfence, bit for bit.

They have two contributors, whose sum does not depend on the order.
"""

import sys
import uuid
from pathlib import Path

import datasets
import numpy as np
import pytest
import torch
from torch_adapter import program_worker as worker
from torch_adapter.job_records import read_saved_steps

from epochfence.monitoring.summary import create_summary
from epochfence.testing.cluster import Cluster
from epochfence.torch.optim.square_root import ExactSquareRoots

ENVIRONMENT = {"OMP_NUM_THREADS": "1"}
OVERRULED_WARNING = "Group 1: param_groups or the schedule differs from group 0's, which is used."
for_each_dtype = pytest.mark.parametrize("dtype", ["float32", "bfloat16"])


@pytest.fixture
def single_thread():
    thread_count = torch.get_num_threads()
    torch.set_num_threads(1)
    yield
    torch.set_num_threads(thread_count)


def assert_exit_code(cluster, nodes, expected_code):
    exit_codes = cluster.wait_for_exit(*nodes, timeout=180)
    assert set(exit_codes) == {expected_code}, "\n".join(node.read_log() for node in nodes)


def run_program_job(directory, dtype):
    datasets.Dataset.from_dict({"id": range(worker.SAMPLE_COUNT)}).save_to_disk(directory / "table")
    for index, part in enumerate(np.split(np.arange(worker.TOKEN_COUNT, dtype="u2"), [7, 90])):
        part.tofile(directory / f"{index}.bin")
    with Cluster(
        directory,
        group_count=3,
        command=[sys.executable, worker.__file__, str(directory), dtype],
        environment=ENVIRONMENT,
        service_options={"contributors": 2},
    ) as cluster:
        members = cluster.get_members(0, 1, 2)
        # As under one launcher. Otherwise an empty disk beside an absent group is no quorum.
        for node in members:
            node.environment["EPOCHFENCE_EXCLUSIVE_QUORUM"] = str(cluster.addresses[0])
        cluster.start_all()
        assert_exit_code(cluster, members[1:], -9)
        # Restarted members have another schedule and other initial weights.
        cluster.restart(members[1], wipe=True)
        cluster.wait_for_step(worker.PAUSE_STEP - 1, timeout=120)
        cluster.wait_until(lambda status: OVERRULED_WARNING in create_summary(status).warnings)
        cluster.wait_until(lambda _: len(read_saved_steps(directory)) == worker.PAUSE_STEP - 1)
        cluster.restart(*members[:2])  # They replay the updates of the first schedule.
        assert_exit_code(cluster, members[:2], 0)


def run_plain_step(program, saved, mean_loss):
    """Return the token mean of the step's loss."""
    program.is_upgraded = saved["batches"][0]["is_upgraded"]
    program.begin_step(saved["step"], mean_loss)
    parameters = list(program.model.parameters())
    sums, loss_sum, token_count = [0] * len(parameters), 0, 0
    for batch in saved["batches"]:
        torch.manual_seed(batch["seed"])
        loss, scaled_loss, count = program.compute_loss(batch["batch"], batch["samples"])
        for index, gradient in enumerate(torch.autograd.grad(scaled_loss, parameters)):
            sums[index] += gradient * count
        loss_sum, token_count = loss_sum + loss * count, token_count + count
    for parameter, gradient_sum in zip(parameters, sums, strict=True):
        parameter.grad = gradient_sum * (1 / token_count)
    with ExactSquareRoots():
        for optimizer in program.optimizers:
            program.scaler.step(optimizer)
    program.scaler.update()
    program.schedule.step()
    assert saved["sums"]["tokens"] == token_count
    return loss_sum / token_count


@for_each_dtype
@pytest.mark.usefixtures("single_thread")
def test_program_with_small_state_and_three_sources_equals_a_plain_loop(tmp_path, dtype):
    run_program_job(tmp_path, dtype)
    saved_steps = read_saved_steps(tmp_path)
    program, mean_loss = worker.Program(getattr(torch, dtype), is_upgraded=False), None
    for saved in saved_steps:
        mean_loss = run_plain_step(program, saved, mean_loss)
        assert saved["metrics"]["loss"] == mean_loss, saved["step"]
    expected_tensors, expected_objects = program.describe_state()
    for group in range(2):
        tensors, objects = torch.load(tmp_path / f"state-{group}.pt")
        torch.testing.assert_close(tensors, expected_tensors, rtol=0, atol=0)
        assert objects == expected_objects
    assert worker.STOP_COUNT <= len(saved_steps) < 1000
    assert program.is_upgraded and program.stopping["stale_count"]
    assert program.plateau.get_last_lr()[0] < 0.05

    batches = sorted((b["batch"], b["samples"]) for saved in saved_steps for b in saved["batches"])
    assert len(dict(batches)) == len(batches)
    indexes, samples = zip(*batches[: worker.SAMPLE_COUNT], strict=True)
    assert list(indexes) == list(range(worker.SAMPLE_COUNT))
    passes = np.swapaxes(samples, 0, 1).reshape(-1, worker.SAMPLE_COUNT)
    assert (np.sort(passes) == range(worker.SAMPLE_COUNT)).all()


@for_each_dtype
def test_sharded_tensor_parallel_groups_equal_a_plain_loop(tmp_path, dtype):
    script = Path(__file__).with_name("mesh_worker.py")
    command = [sys.executable, str(script), str(tmp_path), dtype]
    options = {"group_count": 2, "group_size": 4, "environment": ENVIRONMENT}
    with Cluster(tmp_path, command=command, **options) as cluster:

        def start_ranks(nodes):
            rendezvous = f"file://{tmp_path}/rendezvous-{uuid.uuid4().hex}"
            for node in nodes:
                node.environment["RENDEZVOUS"] = rendezvous
            cluster.start(*nodes)

        cluster.start(cluster.services[0])
        start_ranks(cluster.get_members(0))
        start_ranks(failing := cluster.get_members(1))
        assert_exit_code(cluster, failing[3:], -9)
        cluster.kill(*failing)
        cluster.wipe(*failing)
        start_ranks(failing)
        assert_exit_code(cluster, cluster.get_members(0, 1), 0)
        plain = [cluster.create_member(2, rank, command=[*command, "plain"]) for rank in range(4)]
        start_ranks(plain)
        assert_exit_code(cluster, plain, 0)

    expected_weights, expected_norm = torch.load(tmp_path / "result-2-0.pt")
    for group, rank in np.ndindex(2, 4):
        weights, norm = torch.load(tmp_path / f"result-{group}-{rank}.pt")
        torch.testing.assert_close(weights, expected_weights, rtol=0, atol=0)
        assert norm == pytest.approx(expected_norm, rel=1e-5)
    ranks = [
        [batch for saved in read_saved_steps(tmp_path, rank) for batch in saved["batches"]]
        for rank in range(4)
    ]
    assert ranks[0] == ranks[1] and ranks[2] == ranks[3]
    parts = ranks[0] + ranks[2]
    assert len({part["seed"] for part in parts}) == len(parts)
    assert sorted(sample for part in parts for sample in part["samples"]) == list(range(64))

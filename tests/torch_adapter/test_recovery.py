"""A job with kills, rollbacks and heals equals a plain loop over the batches that it recorded."""

import copy
import json
import sys
import uuid

import pytest
import torch
from jobs.job import PYTHON_PATH
from torch_adapter import recording_worker as worker

from epochfence.testing.cluster import Cluster


def run_job(directory, mode, group_size, fault):
    command = [sys.executable, worker.__file__, str(directory), mode]
    with Cluster(
        directory,
        group_count=3,
        group_size=group_size,
        command=command,
        environment={"OMP_NUM_THREADS": "1", "WORKER_FAULT": fault, "PYTHONPATH": PYTHON_PATH},
    ) as cluster:

        def start_group(group):
            rendezvous = str(directory / f"rendezvous-{uuid.uuid4().hex}")
            for node in cluster.get_members(group):
                node.environment["RENDEZVOUS"] = rendezvous
            cluster.start(*cluster.get_members(group))

        cluster.start(cluster.services[0])
        for group in range(3):
            start_group(group)
        for group in range(2):
            members = cluster.get_members(group)
            fatal_member = members[group % group_size]
            assert cluster.wait_for_exit(fatal_member, timeout=120) == [-9], fatal_member.read_log()
            cluster.kill(*members)
            start_group(group)
        members = cluster.get_members(0, 1)
        exit_codes = cluster.wait_for_exit(*members, timeout=120)
        assert set(exit_codes) == {0}, "\n".join(node.read_log() for node in members)
    paths = sorted(directory.glob("records-*.jsonl"))
    return [json.loads(line) for path in paths for line in path.read_text().splitlines()]


def has_adopted_step(directory):
    (path,) = directory.glob("history/service-*.jsonl")
    lines = [line for line in path.read_text().splitlines(keepends=True) if line.endswith("\n")]
    bodies = [json.loads(line).get("body", {}) for line in lines]
    adopted = [body.get("carried") for body in bodies if body.get("type") == "EpochRecord"]
    return any(step["value"]["step"] > 0 for step in adopted if step)  # Epoch 1 carries step 0.


def index_records(records, kind, *keys):
    """Return the records by their values of `keys`. All members must agree on each."""
    indexed = {}
    for record in records:
        if record["kind"] == kind:
            fields = {key: value for key, value in record.items() if key not in ("group", "rank")}
            assert indexed.setdefault(tuple(record[key] for key in keys), fields) == fields
    return indexed


def train_reference(saved_steps, batches, group_size):
    """Yield the model and the gradient norm after each step. Uses nothing of epochfence."""
    torch.manual_seed(0)
    model, inputs = worker.Model(), worker.create_dataset().tensors[1]
    optimizer, scheduler = worker.create_optimizer(model)
    rank_buffers = [copy.deepcopy(model.norm.state_dict()) for _ in range(group_size)]
    for step in range(1, worker.FINAL_STEP + 1):
        batch_indexes = saved_steps[step,]["batches"]
        for rank, buffers in enumerate(rank_buffers):
            results = []
            for batch_index in batch_indexes:
                for name, _ in list(model.norm.named_buffers()):
                    setattr(model.norm, name, buffers[name].clone())
                torch.manual_seed(batches[batch_index, rank]["seed"])
                loss = model(inputs[batches[batch_index, rank]["samples"]])
                (loss / len(batch_indexes) / group_size).backward()
                results.append(dict(model.norm.named_buffers()))
            for name in results[0]:
                values = torch.stack([result[name] for result in results])
                buffers[name] = values.double().mean(0).to(values.dtype)
        norm = torch.nn.utils.clip_grad_norm_(model.parameters(), worker.MAX_GRAD_NORM)
        optimizer.step()
        scheduler.step()
        optimizer.zero_grad()
        models = [copy.deepcopy(model) for _ in rank_buffers]
        for rank_model, buffers in zip(models, rank_buffers, strict=True):
            for name, buffer in rank_model.norm.named_buffers():
                buffer.copy_(buffers[name])
        yield models, norm.item()


@pytest.mark.parametrize(("mode", "group_size"), [("plain", 1), ("fsdp", 2), ("ddp", 2)])
@pytest.mark.parametrize("fault", ["crash", "crash and mismatch"])
def test_job_with_faults_equals_a_plain_loop(tmp_path, mode, group_size, fault):
    records = run_job(tmp_path, mode, group_size, fault)
    saved_steps = index_records(records, "saved", "step")
    batches = index_records(records, "batch", "batch", "rank")
    losses = index_records(records, "loss", "step")
    reference = list(train_reference(saved_steps, batches, group_size))

    for rank, model in enumerate(reference[-1][0]):
        weights = [torch.load(tmp_path / f"weights-{group}-{rank}.pt") for group in range(2)]
        torch.testing.assert_close(weights[0], weights[1], rtol=0, atol=0)
        torch.testing.assert_close(weights[0], model.state_dict(), rtol=0, atol=1e-10)
    updates = [record for record in records if record["kind"] == "update"]
    final_norm = next(r["norm"] for r in reversed(updates) if r["step"] == worker.FINAL_STEP)
    assert final_norm == pytest.approx(reference[-1][1], rel=1e-9)
    assert max(norm for _, norm in reference) > worker.MAX_GRAD_NORM
    assert losses
    for (step,), record in losses.items():
        torch.manual_seed(0)
        expected_loss = reference[step - 1][0][0](worker.create_dataset().tensors[1]).item()
        assert record["loss"] == pytest.approx(expected_loss, rel=1e-9)

    survivor_steps = [r["step"] for r in updates if (r["group"], r["rank"]) == (2, 0)]
    survivor_steps += [-r["step"] for r in updates if (r["group"], r["rank"]) == (1, 0)]
    assert has_adopted_step(tmp_path)
    assert fault == "crash" or len(survivor_steps) > len(set(survivor_steps))

    consumed = sorted(index for record in saved_steps.values() for index in record["batches"])
    assert len(consumed) == len(set(consumed))
    pass_batch_count = -(-worker.SAMPLE_COUNT // (worker.BATCH_SIZE * group_size))
    assert consumed[: 3 * pass_batch_count] == list(range(3 * pass_batch_count))
    stream = [
        sample
        for batch_index in consumed[:pass_batch_count]
        for rank in range(group_size)
        for sample in batches[batch_index, rank]["samples"]
    ]
    assert sorted(stream[: worker.SAMPLE_COUNT]) == list(range(worker.SAMPLE_COUNT))
    assert len({record["seed"] for record in batches.values()}) == len(batches)

"""A member with FSDP2, autocast and dropout that injects faults on request, and its plain loop."""

import json
import os
import sys
import time
from pathlib import Path

import torch
import torch.distributed
from device.workload import GPT, MODEL_SIZES, compute_device_digest, compute_loss, open_device
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard

from epochfence.torch import Replica, load_export
from epochfence.torch.backward import streaming
from epochfence.torch.determinism import derive_seed
from epochfence.torch.tensors import get_local_tensor

streaming.MIN_PART_BYTES = 0  # The gradients are small.

RANK, RANK_COUNT = int(os.environ.get("RANK", 0)), int(os.environ.get("WORLD_SIZE", 1))


def create_objects(device, seed=0):
    torch.manual_seed(seed)
    with device:
        model = GPT(MODEL_SIZES[os.environ.get("DEVICE_TEST_MODEL", "small")])
    if RANK_COUNT > 1:
        if not torch.distributed.is_initialized():
            # Unlike NCCL, Gloo lets ranks share a device.
            torch.distributed.init_process_group(f"cpu:gloo,{device.type}:gloo")
        mesh = init_device_mesh(device.type, (RANK_COUNT,))
        for module in (*model.blocks, model):
            fully_shard(module, mesh=mesh)
    return model, torch.optim.AdamW(model.parameters(), 1e-3, fused=True)


def record_event(kind, **fields):
    with open("events.jsonl", "ab", buffering=0) as event_file:
        event_file.write(json.dumps({"kind": kind, "rank": RANK, **fields}).encode() + b"\n")


def flip_bit(tensor):
    get_local_tensor(tensor).data.view(-1).view(torch.int32)[5].bitwise_xor_(1 << 22)


def run_member():
    device, group = open_device(), int(os.environ["EPOCHFENCE_GROUP"])
    model, optimizer = create_objects(device)
    weight = model.embedding

    def take_fault(name):
        if is_requested := (path := Path(f"{name}-{group}-{RANK}")).exists():
            path.unlink()
            record_event("fault", name=name)
        return is_requested

    def record_step(saved):
        batches = [index for _, index in sorted(saved.batch_indexes.items())]
        digest = compute_device_digest(model, optimizer)
        fields = {"index": saved.index, "batches": batches, "digest": digest}
        record_event("saved", group=group, job_id=replica.job_id, **fields)

    def corrupt_update(*_):
        if take_fault("update-flip"):
            flip_bit(weight)

    if take_fault("lost-memory"):
        del os.environ["EPOCHFENCE_SAVED_COPY"]
    if RANK_COUNT == 1:
        optimizer.register_step_post_hook(corrupt_update)
    with Replica(
        model,
        optimizer,
        on_saved=record_step,
        on_rollback=lambda rollback: record_event(
            "rollback", index=rollback.step_index, job_id=replica.job_id
        ),
    ) as replica:
        local_index = int(os.environ["EPOCHFENCE_LOCAL_INDEX"])
        record_event("started", group=group, pid=os.getpid(), local_index=local_index)
        for step in replica.iter_steps(1 << 30):
            if not step.is_warmup and Path(f"flip-{group}-{RANK}").exists():
                replica.wait_for_saved_step()  # The mirror's copy has ended.
                take_fault("flip")
                flip_bit(weight)
            if take_fault("device-error"):
                torch.ops.emulated.inject_fault()
            if Path("stop").exists():
                replica.request_stop()
            time.sleep(0.05)
            loss = compute_loss(model, RANK_COUNT * step.batch_index + RANK, device, torch.bfloat16)
            replica.backward(loss)
            replica.submit_gradients(metrics={"loss": loss})
    record_event("finished", group=group, digest=compute_device_digest(model, optimizer))


def run_plain_loop(steps, export_path):
    """Record the digest after each list of batches in `steps`, and then that of the export."""
    device = open_device()
    model, optimizer = create_objects(device)
    for index, batch_indexes in enumerate(steps, 1):
        for batch_index in batch_indexes:
            torch.manual_seed(derive_seed("step", 0, batch_index, RANK))
            compute_loss(model, RANK_COUNT * batch_index + RANK, device, torch.bfloat16).backward()
        for parameter in model.parameters():  # A GPU divides by a number through its reciprocal.
            gradient = get_local_tensor(parameter.grad)
            gradient /= torch.tensor(float(len(batch_indexes)), device=device)
        optimizer.step()
        optimizer.zero_grad()
        record_event("plain", index=index, digest=compute_device_digest(model, optimizer))
    model, optimizer = create_objects(device, seed=1)
    load_export(export_path, model, optimizer)
    record_event("exported", digest=compute_device_digest(model, optimizer))


if __name__ == "__main__":
    run_plain_loop(json.loads(sys.argv[1]), sys.argv[2]) if sys.argv[1:] else run_member()

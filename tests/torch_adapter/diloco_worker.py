"""A member of a DiLoCo job, which records its samples and injects faults into itself."""

import json
import os
import signal
import socket
import struct
import sys
import time
from contextlib import suppress
from pathlib import Path

import torch
from torch import nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.utils.data import TensorDataset

from epochfence.rank.state_worker import StateWorker
from epochfence.torch import DiLoCo

STEP_COUNT, SYNC_EVERY, BATCH_SIZE, SAMPLE_COUNT = 9, 8, 4, 1 << 16


def create_model(width, has_norm):
    torch.manual_seed(0)
    layers = [nn.Sequential(nn.Linear(width, width), nn.Tanh()) for _ in range(4)]
    return nn.Sequential(*layers, *[nn.BatchNorm1d(width, affine=False)] * has_norm).double()


def create_optimizers(model):
    return (
        torch.optim.AdamW(model.parameters(), eps=1e-3),
        torch.optim.SGD(model.parameters(), lr=0.7, momentum=0.9, nesterov=True),
    )


def run_local_step(model, optimizer, step_index, samples, width):
    optimizer.param_groups[0]["lr"] = 0.01 / step_index**0.5
    inputs = torch.sin(samples[:, None].double() * torch.arange(1, width + 1))
    optimizer.zero_grad()
    (model(inputs) - inputs.flip(1)).square().mean().backward()
    optimizer.step()


def read_weights(model):
    state = model.state_dict()
    return {k: v.full_tensor() if hasattr(v, "placements") else v.clone() for k, v in state.items()}


def count_received_bytes():
    """Return the sum of `tcpi_bytes_received` over this process's sockets."""
    byte_count = 0
    for path in Path("/proc/self/fd").iterdir():
        with suppress(OSError):
            if str(path.readlink()).startswith("socket:"):
                with socket.socket(fileno=os.dup(int(path.name))) as duplicate:
                    info = duplicate.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 136)
                byte_count += struct.unpack_from("Q", info, 128)[0]
    return byte_count


def inject_wrong_result(directory, is_due):
    """One update is applied twice, and is undone only after group 0 has saved its step.

    Return a list that receives the index of that step, which is the first with `is_due(index)`.
    """
    apply_update, restore_state = StateWorker._apply_timed, StateWorker._restore_state
    path, step_indexes = directory / "records-0-0.jsonl", []

    def restore_late(state_worker, effect):
        while f'"step": {step_indexes[0]}, "batches"' not in path.read_text():
            time.sleep(0.01)
        restore_state(state_worker, effect)

    def apply_twice(state_worker, update, link):
        if is_due(link.step):
            step_indexes.append(link.step)
            (directory / "diverged-step.txt").write_text(str(link.step))
            StateWorker._apply_timed, StateWorker._restore_state = apply_update, restore_late
            apply_update(state_worker, update, link)
        return apply_update(state_worker, update, link)

    StateWorker._apply_timed = apply_twice
    return step_indexes


def train_member(directory, fragment_count, width, has_norm, has_faults, diverges=False):
    """With `diverges`, the only fault is a wrong result on group 2, in an epoch of all groups."""
    from job_records import Recorder

    recorder, model = Recorder(directory), create_model(width, has_norm)
    if (group_size := int(os.environ["EPOCHFENCE_GROUP_SIZE"])) > 1:
        store_path = directory / f"store-{recorder.group}-{recorder.is_first_run}"
        torch.distributed.init_process_group(
            "gloo", f"file://{store_path}", rank=recorder.rank, world_size=group_size
        )
        mesh = init_device_mesh("cpu", (group_size,))
        for module in (*model, model):
            fully_shard(module, mesh=mesh)
    inner, outer_optimizer = create_optimizers(model)
    healed_count, full_steps, diverged_steps = 0, [], []
    if diverges and recorder.group == 2:
        diverged_steps = inject_wrong_result(directory, lambda index: full_steps and index >= 4)

    def record_saved_step(saved):
        recorder.record_saved_step(saved)
        if len(saved.batch_indexes) == 3:
            full_steps.append(saved.index)
        (directory / f"received-{recorder.group}.txt").write_text(str(count_received_bytes()))

    diloco = DiLoCo(
        model,
        inner,
        outer_optimizer,
        sync_every=SYNC_EVERY,
        fragments=list(model[:4]) if fragment_count == 4 else 1,
        on_saved=record_saved_step,
    )
    count, samples, is_nan_pending = diloco.local_step_count, [], has_faults and recorder.group == 1
    with diloco:
        loader = diloco.create_loader(
            TensorDataset(torch.arange(SAMPLE_COUNT)), BATCH_SIZE // group_size
        )
        for step, (batch,) in diloco.iter_batches(
            loader, (10_000 if has_faults else STEP_COUNT) * count
        ):
            outer = step.outer_step
            run_local_step(model, inner, step.index, batch, width)
            samples = [*samples[: (step.index - 1) % count], batch.tolist()]
            if step.index == 2 * count + 1 and not step.is_warmup:
                with diloco.use_saved_state() as index:
                    torch.save(read_weights(model), directory / f"saved-{index}-{os.getpid()}.pt")
            if step.index % count or step.is_warmup:
                continue
            is_final = not has_faults and outer.index == STEP_COUNT
            recorder.write_record(
                step=outer.index,
                batch=outer.batch_index,
                samples=samples,
                pid=os.getpid(),
                is_final=is_final,
            )
            if not has_faults:
                continue
            time.sleep(0.05)
            if diverges:
                healed_count += any(outer.index > index + 1 for index in diverged_steps)
                if healed_count == 6:
                    diloco.replica.request_stop()
                continue
            if is_nan_pending and outer.index >= 3:  # Outside the synchronized fragment.
                is_nan_pending = False
                model[outer.index % 4][0].bias.data.fill_(torch.nan)
            if recorder.group == 2 and recorder.is_first_run and outer.index >= 6:
                os.kill(os.getpid(), signal.SIGKILL)
            if not recorder.is_first_run:
                healed_count += 1
                if healed_count == 6:
                    diloco.replica.request_stop()
    torch.save(read_weights(model), directory / f"final-{recorder.group}-{recorder.rank}.pt")


if __name__ == "__main__":
    train_member(Path(sys.argv[1]), **json.loads(sys.argv[2]))

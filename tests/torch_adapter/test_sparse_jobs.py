"""PyTorch jobs with sparse embeddings equal a plain loop over their saved batches."""

import os
import platform
import random
import shutil
import sys
import time
from pathlib import Path

import pytest
import torch
from durability.stored_data import sparse_member
from jobs.support import read_events
from jobs.trainer import Trainer
from launcher.commands import workspace as workspace
from torch import nn

from epochfence.storage import files
from epochfence.testing.chaos.disks import UndoLog, end_undo_logs
from epochfence.torch import Replica

ROW_COUNT, WIDTH = 50_000, 16
pytestmark = pytest.mark.filterwarnings("ignore:Sparse invariant checks")


def create_objects(optimizer_name, sparse=True):
    torch.manual_seed(0)
    model = nn.Embedding(ROW_COUNT, WIDTH, sparse=sparse)
    return model, getattr(torch.optim, optimizer_name)(model.parameters(), lr=0.01, eps=1e-3)


def compute_loss(model, batch_index):
    generator = torch.Generator().manual_seed(batch_index)
    indexes = (ROW_COUNT * torch.rand(1 + batch_index % 50, generator=generator) ** 8).long()
    return (model(indexes) - 5).square().sum()


def record_unsynced_writes(undo_log):
    write_vector, sync_data = os.pwritev, files.sync_data

    def record_write(descriptor, views, offset):
        undo_log.record_write(descriptor, offset, sum(view.nbytes for view in views))
        return write_vector(descriptor, views, offset)

    def record_sync(descriptor):
        sync_data(descriptor)
        undo_log.record_sync(descriptor)

    os.pwritev, files.sync_data = record_write, record_sync


class EmbeddingTrainer(Trainer):
    optimizer_name = ""

    def create_replica(self):
        record_unsynced_writes(UndoLog(self.directory / f"undo-{self.group}"))
        self.model, optimizer = create_objects(self.optimizer_name)
        return Replica(self.model, optimizer, on_saved=self.handle_saved)

    def handle_saved(self, saved):
        self.record_event("batches", index=saved.index, batches=[*saved.batch_indexes.values()])

    def train(self):
        for step in self.replica.iter_steps(self.final_step):
            self.record_event("compute", index=step.index, batch_index=step.batch_index)
            self.replica.backward(compute_loss(self.model, step.batch_index))
            time.sleep(self.compute_seconds)
            self.replica.submit_gradients()
            if self.consume_flag("stop"):
                self.replica.request_stop()
        torch.save(self.model.weight.detach(), self.directory / f"table-{self.group}.pt")


@pytest.mark.parametrize("optimizer_name", ["Adagrad", "SparseAdam", "AdamW"])
def test_job_survives_a_kill_an_empty_disk_and_a_power_loss(start_job, optimizer_name):
    job = start_job(EmbeddingTrainer, optimizer_name=optimizer_name)
    job.wait_for_more_steps(5)
    job.remove_group(0)
    end_undo_logs(job.directory / "undo-0", None)
    job.restart(*job.get_members(0), wipe=True)
    job.wait_for_groups(job.all_groups)
    saved_step = job.wait_for_more_steps(5).saved_step
    job.kill(*job.nodes)
    for group in job.all_groups:
        end_undo_logs(job.directory / f"undo-{group}", random.Random(group))
    job.start_all()
    job.wait_for_step(saved_step + 5)
    job.wait_for_groups(job.all_groups)
    job.set_flag("stop", *job.get_members(1))
    job.wait_for_success()

    applied = job.get_commands(job.get_members(1)[0], "Applied")
    assert 0 < max(reply.get("update_bytes", 0) for reply in applied) < ROW_COUNT * WIDTH / 25
    batches = {event.index: event.batches for event in job.get_events("batches")}
    for step in set(range(saved_step, max(batches))) - batches.keys():
        # The power loss came between this step's last acknowledgement and its first callback.
        computations = (job.get_events("compute", index=step, group=g) for g in job.all_groups)
        batches[step] = [events[0].batch_index for events in computations]
    model, optimizer = create_objects(optimizer_name, sparse=optimizer_name != "AdamW")
    for step in range(1, max(batches) + 1):
        (sum(compute_loss(model, index) for index in batches[step]) / len(batches[step])).backward()
        optimizer.step()
        optimizer.zero_grad()
    for group in job.all_groups:
        torch.testing.assert_close(torch.load(job.directory / f"table-{group}.pt"), model.weight)


@pytest.mark.skipif(platform.machine() != "x86_64", reason="a replay needs the job's CPU kernels")
def test_dense_updates_of_version_0_3_replay(tmp_path, workspace):
    shutil.unpack_archive(Path(sparse_member.__file__).with_name("sparse-0.3.0.tar.xz"), tmp_path)
    stored_count = len(read_events(tmp_path, "saved"))
    program = (sys.executable, sparse_member.__file__, 14)
    variables = {"ATEN_CPU_CAPABILITY": "default", "MKL_CBWR": "COMPATIBLE"}
    workspace.run_command("run", "--groups=3", "--data-dir=data", "--", *program, **variables)
    events = read_events(tmp_path, "saved")
    assert {event.index for event in events[stored_count:]} == set(range(10, 15))
    batches = {event.index: event.batches for event in events}
    model, optimizer, scheduler = sparse_member.create_training_objects()
    for step in range(1, 15):
        sparse_member.compute_gradients(model, batches[step])
        optimizer.step()
        scheduler.step()
        optimizer.zero_grad()
    torch.testing.assert_close(torch.load(tmp_path / "model-0.pt"), model.state_dict())

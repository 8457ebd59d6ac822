"""Exports of real jobs: running, finished and killed, and a new job that starts from one."""

import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
from jobs.job import Job, wait_for_result
from jobs.support import TIMEOUT_SECONDS
from jobs.trainer import Trainer, compute_next_weights
from safetensors.numpy import load_file

from epochfence.checkpoint import export
from epochfence.checkpoint.export import (
    ExportInfo,
    export_from_disks,
    export_from_service,
    export_periodically,
    load_export,
)
from epochfence.checkpoint.file import read_export
from epochfence.errors import ConfigurationError, StorageError
from epochfence.protocol.schedule import BatchPosition

PADDING_BYTES = 4 << 20


class ResumedTrainer(Trainer):
    export_path = ""

    def create_state(self):
        state = super().create_state()
        self.export_info = load_export(self.export_path, self.rank, state)
        state["step_index"][...] = 0
        return state

    def create_replica(self):
        return super().create_replica(batch_position=self.export_info.batch_position)


def apply_update(state, gradients, step_index):
    state["weights"][:] = compute_next_weights(state["weights"], gradients["gradient"])
    state["step_index"] += 1
    state["padding"] += 1


def check_export(job: Job, path: Path, info: ExportInfo) -> None:
    """Compare the files with what the members' `on_saved` saw at that step."""
    assert len(info.checksums) == job.group_size
    for rank in range(job.group_size):
        saved = job.wait_for_event("saved", index=info.step, rank=rank)
        tensors = load_file(path / f"rank-{rank}.safetensors")
        assert info.checksums[rank] == saved.checksum
        assert (tensors["step_index"], tensors["weights"][0]) == (info.step, saved.weight)
        assert load_export(path, rank, {k: np.empty_like(v) for k, v in tensors.items()}) == info


def test_export_of_a_running_job_aborts_nothing(start_job, tmp_path):
    job = start_job(group_count=4, group_size=2, padding_bytes=PADDING_BYTES)
    before = job.wait_for_more_steps()
    info = export_from_service(job.addresses, job.token, tmp_path / "export")
    after = job.wait_for_more_steps()
    assert info.job_id == before.job_id and info.step >= before.saved_step
    check_export(job, tmp_path / "export", info)
    assert after.epoch == before.epoch
    assert after.counters["aborted_attempts"] == before.counters["aborted_attempts"]
    rows = {event.index: event.batch_indexes for event in job.get_events("saved")}
    assert info.batch_count == sum(len(row) for index, row in rows.items() if index <= info.step)


@pytest.mark.parametrize("is_running", [True, False])
def test_export_records_the_pending_batches_of_a_removed_group(start_job, tmp_path, is_running):
    job = start_job(service_options={"batch_lookahead": 1024})
    job.remove_group(1)
    job.wait_for_more_steps()
    if is_running:
        info = export_from_service(job.addresses, job.token, tmp_path / "export")
    else:
        job.kill(*job.nodes)
        info = export_from_disks([job.directory / "data"], tmp_path / "export", apply_update)
    # Groups 0 and 2 keep their batches for 1024 steps, so those of group 1 stay pending.
    rows = {event.index: event.batch_indexes for event in job.get_events("saved")}
    last_step = max(index for index, row in rows.items() if "1" in row)
    expected = tuple(3 * index + 1 for index in range(last_step, info.step))
    assert expected and info.pending_batch_indexes == expected
    assert info.batch_position == BatchPosition(3 * info.step - len(expected), expected)
    assert read_export(tmp_path / "export", 0)[1] == info


def test_chain_of_three_jobs_consumes_every_batch_once(create_job, start_job, tmp_path):
    options = {"service_options": {"batch_lookahead": 1024}}
    first = start_job(**options)
    first.remove_group(1)
    first.wait_for_more_steps(20)
    first_info = export_from_service(first.addresses, first.token, tmp_path / "first")
    first.wait_for_event("saved", index=first_info.step)
    first.kill(*first.nodes)
    rows = {event.index: event.batch_indexes for event in first.get_events("saved")}
    batches = [batch for step in range(1, first_info.step + 1) for batch in rows[step].values()]

    # The second job ends before it has consumed the first one's pending batches.
    second = create_job(ResumedTrainer, export_path=f"{tmp_path}/first", final_step=5, **options)
    second.set_trainer(*second.get_members(0), final_step=2)
    second.start_all()
    second.wait_for_success()
    second_info = export_from_disks([second.directory / "data"], tmp_path / "second")
    batches += second.get_saved_batches()
    assert second_info.batch_count == len(batches)
    pending = set(second_info.pending_batch_indexes)
    assert pending and pending < set(first_info.pending_batch_indexes)

    third = create_job(
        ResumedTrainer, export_path=f"{tmp_path}/second", group_count=2, final_step=len(pending)
    )
    third.start_all()
    third.wait_for_success()
    batches += third.get_saved_batches()
    assert sorted(batches) == list(range(len(batches)))


class PositionedTrainer(Trainer):
    batch_position = ""

    def create_replica(self):
        return super().create_replica(batch_position=self.batch_position)


def test_most_common_batch_position_starts_a_job_and_none_changes_a_resumed_one(create_job):
    job = create_job(PositionedTrainer, batch_position="1000:7,500", final_step=2, min_replicas=3)
    job.set_trainer(*job.get_members(0), batch_position="50")
    job.start_all()
    job.wait_for_success()
    job.set_trainer(*job.get_all_members(), batch_position="2000", final_step=4)
    job.restart(*job.nodes)
    job.wait_for_success()
    batches = job.get_saved_batches()
    assert job.get_events("saved", index=4)
    assert batches == [7, 500, *range(1002, 1000 + len(batches))]


def test_batch_position_of_a_saved_step_zero_survives_the_loss_of_the_service_disk(create_job):
    job = create_job(PositionedTrainer, batch_position="30", final_step=1)
    job.set_flag("compute", *job.get_all_members())
    job.start_all()
    job.wait_for_event("blocked", index=1)
    job.kill(*job.nodes)
    job.clear_flag("compute", *job.get_all_members())
    job.set_trainer(*job.get_all_members(), batch_position="0")
    job.restart(job.services[0], wipe=True)
    job.start(*job.get_all_members())
    job.wait_for_success()
    assert min(job.get_saved_batches()) == 30


def test_export_continues_across_an_epoch_change(start_job, tmp_path, monkeypatch):
    job = start_job(group_count=4, group_size=2, padding_bytes=PADDING_BYTES)
    write_rank_file, written_steps = export.write_rank_file, []

    def write_and_remove_group(directory, rank, state, tensors, info):
        write_rank_file(directory, rank, state, tensors, info)
        if not written_steps:
            job.remove_group(1)
            job.wait_for_more_steps(10)
        written_steps.append(info.step)

    monkeypatch.setattr(export, "write_rank_file", write_and_remove_group)
    info = export_from_service(job.addresses, job.token, tmp_path / "export")
    assert written_steps == [info.step] * 2
    check_export(job, tmp_path / "export", info)


def test_export_does_not_wait_for_the_poll_interval(start_job, tmp_path, monkeypatch):
    monkeypatch.setattr(export, "POLL_SECONDS", 2 * TIMEOUT_SECONDS)
    job = start_job(group_count=1)
    with ThreadPoolExecutor(1) as pool:
        exporter = pool.submit(export_from_service, job.addresses, job.token, tmp_path / "export")
        check_export(job, tmp_path / "export", exporter.result(TIMEOUT_SECONDS))


def test_periodic_exports_keep_the_newest_and_survive_a_service_restart(start_job, tmp_path):
    job = start_job(padding_bytes=PADDING_BYTES)
    output_directory, stopped, exports = tmp_path / "exports", threading.Event(), []
    arguments = (job.addresses, job.token, output_directory, 0.1, 2, stopped)
    with ThreadPoolExecutor(1) as pool:
        exporter = pool.submit(export_periodically, *arguments, lambda *each: exports.append(each))
        try:
            wait_for_result(lambda: len(exports) >= 3 or exporter.done(), "three exports")
            job.restart(job.services[0])
            expected_count = len(exports) + 3
            wait_for_result(lambda: len(exports) >= expected_count or exporter.done(), "exports")
        finally:
            stopped.set()
        exporter.result()
    assert sorted(output_directory.iterdir()) == [path for path, _ in exports[-2:]]
    for path, info in exports[-2:]:
        check_export(job, path, info)


def test_finished_job_is_exported_and_starts_a_new_job(create_job, start_job, tmp_path):
    job = create_job(group_size=2, final_step=12, padding_bytes=PADDING_BYTES)
    job.start_all()
    job.wait_for_success()
    info = export_from_disks([job.directory / "data"], tmp_path / "export")
    assert info.step == 12 and info.batch_count == len(job.get_saved_batches())
    check_export(job, tmp_path / "export", info)

    options = {"group_count": 2, "group_size": 2, "padding_bytes": PADDING_BYTES}
    resumed = start_job(ResumedTrainer, export_path=str(tmp_path / "export"), **options)
    assert resumed.require_status().job_id != info.job_id
    for rank in range(2):
        # The first step's gradients and update both start from the exported weights.
        weight = job.wait_for_event("saved", index=12, rank=rank).weight
        first = resumed.wait_for_event("saved", index=1, rank=rank)
        mean = np.mean([0.25 * weight + batch % 101 for batch in first.batch_indexes.values()])
        assert first.weight == pytest.approx(compute_next_weights(weight, mean))


def test_export_from_too_few_disks_names_what_is_absent(create_job, tmp_path, caplog):
    job = create_job(group_size=2, final_step=3)
    job.start_all()
    job.wait_for_success()
    directories = [job.directory / "data"]
    export_from_disks(directories, tmp_path / "all")
    assert "later steps" not in caplog.text
    job.wipe(*job.get_members(0))
    export_from_disks(directories, tmp_path / "majority")
    assert "only 2 of the job's 3 groups" in caplog.text
    job.wipe(*job.get_members(1))
    export_from_disks(directories, tmp_path / "minority")
    assert "only 1 of the job's 3 groups" in caplog.text
    job.wipe(job.get_members(2)[1])
    with pytest.raises(ConfigurationError, match="no group-G/rank-1 directory"):
        export_from_disks(directories, tmp_path / "one-rank")


@pytest.mark.parametrize("lost_groups", [(), (0, 1), (1, 3)])
def test_killed_job_is_exported_at_its_last_saved_step(start_job, tmp_path, lost_groups):
    job = start_job(group_count=5, padding_bytes=PADDING_BYTES, min_replicas=3)
    job.wait_for_more_steps(5)
    directories, output = [job.directory / "data"], tmp_path / "export"
    with pytest.raises(StorageError, match="locked by another process"):
        export_from_disks(directories, output)
    job.kill(*job.nodes)
    job.wipe(job.services[0], *job.get_members(*lost_groups))
    saved_step = max(event.index for event in job.get_events("saved"))

    with pytest.raises(ConfigurationError, match="pass the job's apply_update"):
        export_from_disks(directories, output)
    older = export_from_disks(directories, tmp_path / "older", allow_older=True)
    info = export_from_disks(directories, output, apply_update)
    assert older.step < saved_step <= info.step
    assert load_file(tmp_path / "older" / "rank-0.safetensors")["step_index"] == older.step

    # A cold start resumes at the same step, and so announces one that was still unannounced.
    job.start_all()
    if lost_groups:
        job.force_stall("for the service with that log")
    job.wait_for_step(info.step + 2)
    if job.get_events("saved", index=info.step):
        check_export(job, output, info)
    following = job.wait_for_event("saved", index=info.step + 1)
    weight = load_file(output / "rank-0.safetensors")["weights"][0]
    mean = np.mean([0.25 * weight + batch % 101 for batch in following.batch_indexes.values()])
    assert following.weight == pytest.approx(compute_next_weights(weight, mean))

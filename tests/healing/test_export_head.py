"""An offline export has the step from which a resume on the same directories continues."""

import shutil
from contextlib import closing

import pytest
from healing.test_export import JOB_ID, apply_gradients, stop_job
from msgspec.structs import replace

from epochfence.checkpoint import export
from epochfence.errors import StorageError
from epochfence.protocol import records
from epochfence.protocol.records import Acknowledgement, CommitRecord, HardState, ProgressRecord
from epochfence.quorum.log import ServiceLog
from epochfence.storage import DiskStore, RecordFile
from epochfence.storage.stripe_file import StripeFile


class KilledJob:
    """Five groups have a checkpoint of step 2 and the commit of step 4, and acknowledge step 5."""

    def __init__(self, job):
        job.run_steps(2)
        self.first_commit = CommitRecord(job.value, 1, 0, job.write_checkpoint())
        self.commit = replace(self.first_commit, value=job.run_steps(2))
        job.run_steps(1)
        stop_job(job, self.commit.value)
        self.directory, self.paths = job.directory, [each.store.directory for each in job.holders]
        self.epoch = RecordFile(self.paths[0] / "membership", HardState).load().epoch
        for path in self.paths:
            self.write_membership(path, self.epoch)

    def write_membership(self, path, epoch, **fields):
        fields = {"has_participated": True, "first_epoch": 1, "member_epoch": 1} | fields
        RecordFile(path / "membership", HardState).write(HardState(epoch=epoch, **fields))

    def remove_acknowledgement(self, path):
        progress = ProgressRecord(self.commit, Acknowledgement(self.commit.value, 1, 0, None))
        RecordFile(path / "progress", ProgressRecord).write(progress)

    def write_log(self, *log_records):
        with closing(ServiceLog(self.directory / "service")) as log:
            log.append_records(log_records)

    def export_step(self, *directories, **options):
        output = self.directory.parent / f"export-{len(list(self.directory.parent.iterdir()))}"
        directories = [self.directory, *directories]
        return export.export_from_disks(directories, output, apply_gradients, **options)

    def create_rollback_epoch(self):
        job = replace(self.epoch.job, fork=records.Fork(2, 2, 0, 5))
        schedule = replace(self.epoch.schedule, first_step=3)
        return replace(
            self.epoch, job=job, number=2, base_commit=self.first_commit, schedule=schedule
        )


@pytest.fixture
def killed_job(create_job):
    return KilledJob(create_job(5))


def test_directories_of_replaced_machines_hide_no_step(killed_job, tmp_path, caplog):
    for group in (0, 1):
        DiskStore(path := tmp_path / f"replaced/group-{group}/rank-0").close()
        killed_job.write_membership(path, killed_job.epoch)
        killed_job.remove_acknowledgement(path)
    assert killed_job.export_step(tmp_path / "replaced").step == 5
    assert not caplog.text


def test_step_that_two_old_disks_lack_is_exported(killed_job):
    for path in killed_job.paths[:2]:
        killed_job.remove_acknowledgement(path)
        shutil.rmtree(path / "updates")
    assert killed_job.export_step().step == 5


def delete_last_update(path):
    for stripe in path.glob("updates/*.stripe"):
        if (entry := StripeFile.load_entry(stripe, is_update=True)) and entry.step == 5:
            stripe.unlink()


@pytest.mark.parametrize("absent_count", [0, 2])
def test_interrupted_step_is_required_unless_a_resume_would_drop_it(
    killed_job, caplog, absent_count
):
    killed_job.remove_acknowledgement(killed_job.paths[4])
    for path in killed_job.paths:
        delete_last_update(path)
    for path in killed_job.paths[:absent_count]:
        shutil.rmtree(path)
    if absent_count:
        assert killed_job.export_step().step == 4
        assert "step 5 may have been saved" in caplog.text
    else:
        with pytest.raises(StorageError, match="cannot rebuild step 5"):
            killed_job.export_step()


@pytest.mark.parametrize("has_log", [True, False])
def test_interrupted_rollback_is_followed_or_named(killed_job, caplog, has_log):
    fork_epoch = killed_job.create_rollback_epoch()
    for path in killed_job.paths:
        killed_job.write_membership(path, killed_job.epoch, proposals=(fork_epoch,))
    if has_log:
        killed_job.write_log(killed_job.epoch, killed_job.commit, fork_epoch)
    info = killed_job.export_step()
    assert (info.job_id, info.step) == ((f"{JOB_ID}-r2", 2) if has_log else (JOB_ID, 5))
    assert ("a rollback to step 2 was interrupted" in caplog.text) != has_log


def test_directories_that_are_older_than_the_log_need_allow_older(killed_job):
    value = records.StepValue(60, ("0" * 32,), ("1" * 32,))
    killed_job.write_log(killed_job.epoch, CommitRecord(value, 1, 0, value.snapshot))
    with pytest.raises(StorageError, match=r"job has saved step 60, but .* end at step 5"):
        killed_job.export_step()
    assert killed_job.export_step(allow_older=True).step == 2


def test_directories_that_were_released_at_a_later_step_need_allow_older(killed_job):
    file = RecordFile(killed_job.paths[0] / "progress", ProgressRecord)
    file.write(replace(file.load(), released_step=60))
    with pytest.raises(StorageError, match=r"job has saved step 60, but .* end at step 5"):
        killed_job.export_step()
    assert killed_job.export_step(allow_older=True).step == 2


def test_log_of_another_job_is_ignored(killed_job):
    other = replace(
        killed_job.create_rollback_epoch(), job=replace(killed_job.epoch.job, job_id="b")
    )
    killed_job.write_log(other)
    assert killed_job.export_step().step == 5

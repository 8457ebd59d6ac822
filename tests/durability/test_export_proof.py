"""An export from data directories warns unless they prove that no later step exists."""

from contextlib import ExitStack, closing

import pytest
from msgspec.structs import replace
from scenarios.scripted_job import COMMIT, create_epoch, create_value

from epochfence.checkpoint.stopped_job import open_stopped_job
from epochfence.protocol.records import Acknowledgement, HardState, ProgressRecord, Schedule
from epochfence.storage import DiskStore

ORIGINAL = create_epoch(group_count=4, min_replicas=4)


def create_shrink(group_count, first_step=COMMIT.value.step + 1):
    epoch = create_epoch(group_count, min_replicas=group_count)
    return replace(epoch, number=2, base_commit=COMMIT, schedule=Schedule(first_step))


def write_records(directory, group, epoch, proposals=(), commit=COMMIT, acknowledgement=None):
    membership = HardState(epoch.term, epoch, proposals, has_participated=True)
    with closing(DiskStore(directory / f"group-{group}" / "rank-0")) as store:
        store.open_record("membership", HardState).write(membership)
        store.open_record("progress", ProgressRecord).write(ProgressRecord(commit, acknowledgement))


@pytest.mark.parametrize(
    ("epoch", "proposals", "has_warning"),
    [
        (ORIGINAL, (), False),
        (ORIGINAL, (create_shrink(2, first_step=5),), False),
        (ORIGINAL, (create_shrink(2),), True),
        (create_shrink(3), (), True),
    ],
    ids=["no shrink", "dropped shrink", "both removed", "one removed"],
)
def test_removed_groups_prove_nothing(tmp_path, caplog, epoch, proposals, has_warning):
    for group in (2, 3):
        write_records(tmp_path, group, epoch, proposals)
    with ExitStack() as stack:
        open_stopped_job([tmp_path], stack)
    assert ("may have saved later steps" in caplog.text) == has_warning


@pytest.mark.parametrize(
    ("group_count", "groups", "has_warning"),
    [(3, (0, 1), True), (3, (0, 1, 3), True), (4, (2, 3), True), (5, (0, 1, 2, 3), False)],
)
def test_one_directory_may_be_an_old_copy(tmp_path, caplog, group_count, groups, has_warning):
    for group in groups:
        write_records(tmp_path, group, create_epoch(group_count, group_count // 2 + 1))
    with ExitStack() as stack:
        open_stopped_job([tmp_path], stack)
    assert ("may have saved later steps" in caplog.text) == has_warning


def test_steps_that_a_forced_recovery_abandoned_are_not_exported(tmp_path):
    job = replace(ORIGINAL.job, generation=ORIGINAL.job.generation + 1)
    for group in range(3):
        write_records(tmp_path, group, replace(ORIGINAL, job=job, number=2, base_commit=COMMIT))
    write_records(tmp_path, 3, ORIGINAL, commit=replace(COMMIT, value=create_value(80)))
    with ExitStack() as stack:
        assert open_stopped_job([tmp_path], stack).value == COMMIT.value


def test_one_recent_backup_does_not_hide_the_last_step(tmp_path):
    for group, step in enumerate((10, 11, 11, 11)):
        acknowledgement = Acknowledgement(
            epoch=1, attempt=0, value=create_value(step), batch_index=group
        )
        write_records(tmp_path, group, ORIGINAL, acknowledgement=acknowledgement)
    with ExitStack() as stack:
        assert open_stopped_job([tmp_path], stack).value.step == 11

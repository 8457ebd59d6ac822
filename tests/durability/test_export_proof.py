"""An export from data directories warns unless they prove that no later step exists."""

from contextlib import ExitStack, closing

import pytest
from msgspec.structs import replace
from scenarios.scripted_job import COMMIT, create_epoch

from epochfence.healing.export.stopped_job import open_stopped_job
from epochfence.protocol.records import HardState, ProgressRecord, Schedule
from epochfence.storage import DiskStore

ORIGINAL = create_epoch(group_count=4, min_replicas=3)


def create_shrink(group_count, first_step=COMMIT.value.step + 1):
    epoch = create_epoch(group_count, min_replicas=2)
    return replace(epoch, number=2, base_commit=COMMIT, schedule=Schedule(first_step))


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
    membership = HardState(epoch.term, epoch, proposals, has_participated=True)
    for group in (2, 3):
        with closing(DiskStore(tmp_path / f"group-{group}" / "rank-0")) as store:
            store.open_record("membership", HardState).write(membership)
            store.open_record("progress", ProgressRecord).write(ProgressRecord(COMMIT))
    with ExitStack() as stack:
        open_stopped_job([tmp_path], stack)
    assert ("may have saved later steps" in caplog.text) == has_warning

# Intact restore points were deleted as missing

| Model tester | Trigger | Cause |
|---|---|---|
| `storage` | Six seconds of read errors on one of two disks, while the other is replaced | A source that cannot read a file answers as if it lacked it, and such answers deleted the point. |
| `history` | An old disk reports first | The recovery took one list, and overwrote the newer list of a later report. |
| `known` | The removed machines are off for 80 s after `resize` returns | The command returned before the copies, and a removed group counted as gone after 60 s. |

No answer proves that data is gone, so a failed repair only marks the point as incomplete, and is repeated with a backoff
of up to 300 s. All remaining deletions take the oldest point, so one number in the list records them, and lists merge
by union. `resize` waits until the removed groups' disks are not needed.

A point that really is lost keeps its disk space, and the removed groups that hold part of it, until retention replaces
it. A shrink returns later.

Tests: `tests/scenarios/test_restore_points.py`, `test_checkpoint_that_no_disk_can_read_is_repaired_later` and
`test_shrink_is_confirmed_only_after_the_copies`.

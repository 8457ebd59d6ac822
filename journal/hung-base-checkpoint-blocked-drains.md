# A hung base checkpoint blocked SIGTERM, drains, stops and shrinks

**Found by** the model tester `late-fix-check`, with real processes. It was a regression from 0.4.0, which waited for no base checkpoint.

**Symptom.** In a job at its minimum, one group's checkpoint syncs hung at the start of a second Replica. No member exited on SIGTERM,
and `drain --force`, `resize` and `rollback` did not return.

**Cause.** Drains, stops and resizes wait for the hold of the next commit, which waits while `lacks_base_checkpoint`.

**Fix.** Once `is_base_checkpoint_overdue`, they start without a hold. While a group is draining, the required write has its timeout again,
so that the release follows a head checkpoint on the working disks. That timeout keeps the drain as the group's removal cause.
`try_commit` is unchanged, so no step is saved without its base checkpoint.

**Cost.** Such a drain or stop discards the stage's unsaved first step, also if the disk was only slow. The process on the hung disk is
released, but exits only after its sync or a second signal.

**Open** until [writes got a deadline](checkpoint-write-deadline.md):

- A write is overdue only after half of its holders have finished. Before that, hung disks look like a large checkpoint.
- A rollback still waits. Its fork needs a checkpoint on the same disk, so a timeout would only move the stall.

**Tests.** `tests/scenarios/test_last_checkpoints.py`: those that call `block_base_checkpoint`.

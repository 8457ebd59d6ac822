# A restarted service let a stalled job wait for a replay

**Found by** the model tester `tester-batch2`, as a gap in [this fix](stalled-job-waited-for-a-replay.md). A group and the service died together while a learner lagged.

**Cause.** Only an acknowledgement had the size of an update, and a stalled job sends none. The service assumed 1 byte, so a replay always looked cheaper than a copy.

**Fix.** A Report has that size too. It only selects snapshots and the updates to retain, so the rules for inherited slices and compression still wait for an acknowledgement.
If every process has restarted too, the size stays unknown.

**Failed attempts.** The first two changed only `_is_copy_faster`. `select_snapshot` then chose the old snapshot again, and the service aborted a transfer on every tick. Both must use one size.

**Measured** with the tester's script on 3 loaded cores of one machine, four jobs at once: no step within 105 s in four runs before the fix, and a step after 6 s in three runs with it.

**Test.** `test_restarted_service_compares_a_copy_with_the_reported_size`.

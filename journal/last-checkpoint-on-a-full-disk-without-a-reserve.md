# A run ends without its last checkpoint on a full disk without a reserve

**Found by.** The model tester `release-check`.

**Symptom.** Two retained checkpoints left no space for the reserve, and the run's last checkpoint failed with ENOSPC. The members
exited with 0. The next run had another `apply_update`, and exited with `ReplayMismatchError`. The previous checkpoint and the
updates remained.

**Cause.** `store_head` retries only with a working disk or an unused reserve. `handle_full_disk` evicts a retained stripe only
after another failure in a later epoch, which an ended run never has.

**Not fixed.** The service would have to evict stripes and repeat the write while the groups leave. That deletes restore points
outside an epoch, and changes the release that `test_last_checkpoint_is_repeated_once_in_the_reserve` expects. No fix was attempted.

**Test.** The expected failure `test_last_checkpoint_takes_the_space_of_a_retained_checkpoint`.

# Disks just above the minimum size stall the job

The model tester `storage-check` gave each member three shards of disk, and the job stalled at step 1. The service took
the checkpoint of step 0 for one that awaits its truncation, although it could free nothing, and so started no other.
A checkpoint that all commit records name no longer counts as such.
Test: `test_disk_that_fills_right_after_a_synced_checkpoint_gets_a_new_one`.

That job now stalls at step 3 for a second cause, which is open: two updates follow the checkpoint when the log is
truncated, and the reserve requires space for four more. Accepting a partial reserve was rejected, since its refusal is
what deletes retained checkpoints on larger disks.
Expected failure: `test_disk_for_two_checkpoints_and_five_updates_accepts_updates_after_a_truncation`.

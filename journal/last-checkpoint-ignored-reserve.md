# A run's last checkpoint did not use the reserve

The model tester `storage-check` let a job finish with less than one shard free. A store uses its reserve only after a
failure, and that failure suspended all writers, so the service asked for no second write and the final export failed.

The write is now repeated after a full disk has reported an unused reserve.
Test: `test_last_checkpoint_is_repeated_once_in_the_reserve`.

# A rollback on a full disk lost the reserve

The model tester `storage-check` rolled back between a checkpoint into the reserve and the truncation. The store waited
for a truncation at the abandoned step before it would allocate again, so the next full disk stalled the job for good.

Deleting the abandoned files now counts as that truncation. Test: `test_rollback_before_the_truncation_restores_the_reserve`.

# The next job at an address confirmed a shrink

The model tester `storage-check` stopped a job while `resize` waited for its copies, and started another at that address.
The command took the new job's status as the confirmation, and deleting the removed directories then lost a checkpoint.

The wait now compares job ids, and fails if another job answers. Test: `test_shrink_is_confirmed_only_by_its_own_job`.

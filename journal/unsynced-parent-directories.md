# A power loss removed a new data directory

The model tester `storage` ran a job in `runs/first` on a strict POSIX disk model. After a power loss, `runs` was gone
and a new job started. It did not show on ext4.

The launcher and the service created parents without a sync, and a member synced only the parent of the deepest existing
directory. `create_directory` now syncs every writable ancestor on the same file system, whoever created it. Members,
the service and exports use it. Test: `test_existing_parents_are_synced`.

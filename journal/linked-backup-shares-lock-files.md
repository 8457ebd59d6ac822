# A hard-linked backup shares the job's lock files (open)

The model tester `fifth-operator` backed up a stopped job with `cp -al` and resumed it. `export --data-dir` of the backup exited with 5,
"locked by another process", as in 0.4.0. Both `lock` files are one inode, to which `flock` applies. No data is affected.

No fix was attempted. The file's lock is the only one that other NFS clients see, so a reader cannot ignore it, and replacing a
linked file must not let two processes each hold one.

Expected failure: `test_backup_is_exported_while_the_original_is_open` in `tests/healing/test_export.py`.

# A disk that the update log had filled stalled the job for good

The model tester `storage` found this with ranks that share a disk, and with one crash during the checkpoint that frees
it. The reserve was deleted before that checkpoint, so other ranks and later updates could take its space.

- The checkpoint now overwrites the reserve file and renames it, so a failure or a crash keeps the reserve.
- The service saves no step until that checkpoint is complete, and starts no other until the log is truncated.
- After the truncation, a rank refuses updates until its reserve fits again. Otherwise restore points could take its space.

The first version stalled in three more ways. A process that crashed just after the rename had no space to write the file
again; it now verifies it. A rank that had seen no error wrote its checkpoint into the space that its siblings had
released for updates; the service now tells all ranks of the group to use their reserves. And a restarted service
forgot the full disk, and let steps use that space; now only the service releases it, once the checkpoint is complete.

The cost is that steps wait for this checkpoint. Tests: `tests/state/test_space_reserve.py` and
`tests/scenarios/test_restore_points.py`.

# A copied empty disk verified old copies

The model tester `copy-check` stalled a job on an old copy beside an empty disk, and then moved all directories with `cp -a`.
The job resumed without a force, and saved about 30 steps again.

**Cause.** A leader writes `origin/` into an empty directory too. Its copy completed "all disks are copies", which lets copies count.
`_has_refuting_copy` had the same mistake: beside a copied empty disk, two old copies dropped a saved step in the simulator.

**Fix.** Both rules treat a copy of an empty disk as an empty disk. The proofs treat a copy of a replaced disk likewise.

**Tests.** `test_copy_of_an_empty_disk_verifies_no_old_copy` and `test_old_copies_drop_no_step_of_an_absent_holder` in `tests/scenarios/test_copied_disks.py`.

**Cost.** A job that is moved before a replaced or added group has joined needs `recover --force`.

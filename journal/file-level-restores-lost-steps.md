# File-level restores lost steps

The model tester `known` found that [old disks complete proofs](old-disk-completed-proofs.md). The first fix tolerated one. On real processes,
two directories that `rsync` had restored beside an absent holder, or one from `cp -a` beside an empty disk, still saved steps again with other checksums.

**Cause.** A restored directory sent the same report as one after a power loss.

**Fix.** A leader stores file attributes that no copy keeps, and reports a mismatch until its next acknowledgement.

- Recoveries and epoch changes count a copy as an old disk, unless the job's disks are all intact or all copies.
- A copy's missing acknowledgement refutes a step only if three members lack it, and none is absent or empty.

**Tests.** `tests/durability/test_copied_directories.py`, `tests/scenarios/test_copied_disks.py`, and the simulator's seeds from 10,000,000,000 on.

**Cost.** Intact copies beside an absent or empty group can need `recover --force`. So can directories after `chown -R`, which changes the same
attributes as `cp -a` over existing files. The first start on a directory has a few more syncs.

| Rejected | Reason |
|---|---|
| The checksum of the service's log, unchanged | The documented `cp -al` backup changes the original's `origin` file, and leaders replace their record files. A false copy costs the log only a tie, but can stall a job. |
| Copies refute like other disks once all groups report | Two copies dropped the saved step just as its last holder returned. `test_old_copies_drop_no_step_of_an_absent_holder` showed it. |

**Remaining.** Block-level snapshots, `rsync --inplace` over the original, and backups of earlier releases are not detected. If all
disks of a step are restored and every group is present, the job resumes without it, like any restored backup.

# A replaced machine forked the job

The model tester `proofs-check` replaced a frozen machine, and later let it continue beside another old member. A standby took over,
and saved 40 steps again. Four groups also forked when each half of a partition got one empty replacement. Version 0.4.0 did both.

**Cause.** Quorums counted group indexes, and two disks could answer for one. Half of the groups were a quorum because the rest
were too few for an epoch, although replacements fill that epoch too.

**Fix.** `JobRecord.disk_epochs` names the epoch that admitted each group's current disk, and an earlier disk counts as empty. A quorum
of other groups has synced that epoch, so every proof contains it. Fewer than `min_replicas` voters must be a strict majority.

**Rejected.** Letting the half with group 0 win a tie forks with one old and one empty disk, which the promises tolerate.

**Cost.** Four groups stall with one absent group and one empty disk, until the absent one starts, on any disk. Records have a new field with a default.

**Remainder.** If each side replaces enough of the other's machines, `min_replicas` or more in total, the job still forks. One side then sees what it would see
after lost disks, so a fix would make two groups need `recover --force` after one lost disk, and four groups after two.
Replacements from before version 0.5.0 are not recorded.

**Tests.** `replaced-machine-is-no-proof` and `half-with-a-replacement-is-no-quorum` in `tests/scenarios/recovery/`.
`tests/scenarios/test_replaced_partitions.py` is the expected failure of the remainder.

# Added groups counted as lost disks

After a growth, one lost machine stalled the job until `recover --force`. Seed 1396 and the model tester `quorum-check` each found a cause.

**Cause 1.** The growth started before an added member had synced it, and a crash left that disk empty.
**Fix.** A resize waits for every member with a new disk. Test: `resize/growth-waits-for-every-added-member`.

**Cause 2 (open).** A growth is confirmed before the added groups have healed, and their empty disks look like replaced ones.
The stall names the empty disks, and ends with the lost data directory or `recover --force`. Tests: `resize/lost-disk-before-the-admission`,
`resize/lost-log-before-the-admission`, and two expected failures in `tests/scenarios/test_required_stalls.py`.
Confirming a growth only after an added group has joined would block users who start the machines after `resize`.

## A failed attempt forked the job

The epoch record listed the groups that no epoch had admitted, and a strict majority of the other disks could change the epoch.
A model reviewer then forked a simulated job directly after a growth from 3 to 4 groups. Groups 1 and 2 continued by that rule. So did
disk 0, an old copy of disk 1, two empty disks and the original log, which wins the tie.

**Cause.** Two such majorities intersect, but one that is half of all groups overrode the rule that only the log's half continues.

**Fix.** The rule and the list are removed. Records that have the list still open, since unknown fields are ignored.

**Test.** `resize/unadmitted-group-completes-no-majority`, which saved a step with two values.

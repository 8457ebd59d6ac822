# A replaced machine forked the job

The model tester `proofs-check` replaced a frozen machine, and later let it continue beside another old member. A standby took over,
and saved 40 steps again. Four groups also forked when each half of a partition got one empty replacement. Version 0.4.0 did both.

**Cause.** Quorums counted group indexes, and two disks could answer for one. Half of the groups were a quorum because the rest
were too few for an epoch, although replacements fill that epoch too.

**Fix.** `JobRecord.disk_epochs` names the epoch that admitted each group's current disk, and an earlier disk counts as empty. A quorum
of other groups has synced that epoch, so every proof contains it. Fewer than `min_replicas` voters must be a strict majority.

**Rejected.** Letting the half with group 0 win a tie forks with one old and one empty disk, which the promises tolerate.

**Cost.** Four groups stall with one absent group and one empty disk, until the absent one starts, on any disk. Records have a new field with a default.

**Tests.** `replaced-machine-is-no-proof` and `half-with-a-replacement-is-no-quorum` in `tests/scenarios/recovery/`.

## Both sides replace the other's machines

**Cause.** With all groups present, fewer than `min_replicas` empty disks were a quorum. Two of four original disks satisfy that on each side.

**Fix.** The remaining disks must also be a majority. Exactly half suffices only for the service whose log proposed the epoch
(`JobRecord.log_id`). One launcher of the whole job is exempt, since it has no second service.

**Cost.** `recover --force` is needed after the loss of most disks, or of half and that log, as when a job of two machines loses the
service's. Each side sees exactly such a loss, so every fix stalls one of them. Epochs from before 0.5.0 name no log and no replacements.

**Model.** Random walks of 1.6 million transitions each, with two to five groups, resizes and a second machine for every group, found
no fork and no reused epoch number. They found one without this rule, and one without the strict majority beside an absent group.
The walks are not exhaustive, and the model has neither exclusive services nor the rule for visibly old disks.

**Tests.** `replaced-halves-do-not-fork`, `minority-with-replacements-is-no-quorum` and the simulator's `check_replacement`.

## A copy of the service's log won the tie too

The model tester `quorum-check` started the second side's service on a backup of the first one's directory, and both sides saved steps.

**Cause.** The copy had the same `log_id`.

**Fix.** The log stores a checksum of inode attributes that no file copy keeps, and clears `log_id` if it differs.
A block-level clone has the same attributes and remains a known issue. Removing the tie-break would cover it, but would stall
every job of two machines after one lost disk.

**Cost.** After `cp -al`, `chown -R` or a move to another file system, the loss of half of the disks before the next epoch needs `recover --force`.

**Not fixable.** The same tester lost one of two disks during an upgrade. The log of 0.4.0 cannot break that tie, since 0.4.0 let the other half continue without it.

**Tests.** `tests/protocol/test_service_log.py`; expected failures in `test_known_losses.py` and `test_required_stalls.py`.

## Why a block-level clone wins the tie

Take four groups with `min_replicas=3`.

1. All machines lose power, and groups 2 and 3 return with empty disks. P7 covers these faults and all groups are healthy, so P5 requires a step.
2. The same happens with groups 0 and 1 in their place.
3. After the power loss the network is partitioned. One side has disks 0 and 1, two empty disks and the service's disk. The other has disks 2 and 3,
   two empty disks and a clone of the service's disk.

The sides of the third read the same bytes and inode attributes as the first and the second, so both save steps. The boot id changes in all three, and
host or device identifiers also change when a volume moves to a replacement machine. Only an external lease could separate them.

That proves a conflict between P5 and P7, not that the fork is unavoidable: without the tie-break, all three executions stall. Keeping it is a chosen
trade-off, since the first two have only ordinary faults, and the third needs a cloned disk, a partition and replacements on both sides.

**Attempt.** With the tie-break disabled, as a boot id in the checksum would do after a power loss, the simulated first execution saved no step in 61 s.
Nor did two groups with one lost disk. Both resume with it.

# Added groups counted as lost disks

After a growth, one lost machine stalled the job until `recover --force`. Seed 1396 and the model tester `quorum-check` each found a cause.

**Cause 1.** The growth started before an added member had synced it, and a crash left that disk empty.
**Fix.** A resize waits for every member with a new disk. Test: `resize/growth-waits-for-every-added-member`.

**Cause 2.** A growth is confirmed before the added groups have healed, and their empty disks looked like replaced ones.
**Fix.** `JobRecord.unadmitted_groups` lists them. No quorum counts such a group as a voter, so a strict majority of the other disks
intersects every other such majority, if fewer than `min_replicas` are left and none of the majority can be an old copy. Earlier records list no group.
Tests: `resize/lost-disk-before-the-admission` and `resize/lost-log-before-the-admission`.

**Open.** A recovery's proof still counts them as lost, since a service that one launcher runs with all groups accepts their syncs as votes.
Confirming a growth only after an added group has joined would block users who start the machines after `resize`.

**Cost.** A model reviewer forked a simulated job directly after a growth from 3 to 4 groups. Groups 0 and 1 continued by this
rule, and so did disk 2, an old copy of disk 0, two empty disks and the original log. Without the rule, the first side stalls.
That is the known issue of one old disk beside `min_replicas` − 1 empty ones.

# Failing simulator seeds

Seeds 1200000 to 1299999 ran on 65aaa27, and 13 failed. All but 1274805 also fail on 2bcdfd1. Each listed cause is a known issue of the
README, and has an expected failure.

| Seeds | Failure | Cause |
|---|---|---|
| 1280440, 1291996 | A saved step is saved again. | Two holders return on undetected old disks, and the third and the service's log are lost. Listed. |
| 1267559 | Epoch 1 is reused. | [A new job after a growth](new-job-after-a-growth.md). Listed. |
| 1264083, 1274805, 1280998, 1296563 | A saved step cannot be rebuilt. | The only disk of a one-group epoch is lost, which exceeds P7, and [the force uses an old log](forced-recovery-on-an-old-log.md). Listed. |
| 1221929 | An adopted update lacks parts. | [An old disk of one rank](old-rank-disk-blocks-a-resume.md), in an epoch of three groups with two holders. The step is unsaved. Listed. |
| 1251279 | A service that reaches all groups is unused. | [The standby has an earlier job's log](standby-with-an-earlier-jobs-log.md). Listed. |
| 1258616 | A step waits over 60 s for one group. | Two processes of a spare [hang in their first computations](two-hangs-in-one-step.md), and the second gets 80 s. Listed. |
| 1251501 | A resize takes over 60 s while the job trains. | [A cancelled growth left transfers open](cancelled-growth-kept-its-heals.md), and [the wait for them never expired](short-iterations-extended-the-hold.md). Both are fixed. |
| 1218040 | A rollback is dropped because the run has ended. | No defect. A group outside the job calls `request_stop` during a partition, and reconnects 1.2 s after the faults end. The simulator already takes the job for healthy. |
| 1255533 | A rejected gradient costs an epoch. | No defect. One group gets three bad batches in three attempts of one step, which [removes it](../docs/stalls.md#bad-batches). It is readmitted after 16 ms. The simulator's check lacks this exception. |

The simulator's checks are unchanged, so the last two seeds still fail.

## Seeds 1300000 to 1329999

These ran on c247de4, and four failed, also on 59d10e2. No fix was attempted, and none was reproduced on real processes. Each cause
is a known issue of the README, and has an expected failure in `tests/scenarios/test_known_stalls.py`.

| Seeds | Failure | Cause |
|---|---|---|
| 1300242 | A rank cannot pin a checkpoint. | A group reports step 1, a rollback returns it to step 0, and the job saves an identical step 1 without it. Its `Leave` precedes its next `Position`, so `_has_reported_head` trusts the report from before the rollback, and the group becomes a checkpoint writer. A real rank compares the checksum, writes nothing and sends `StorageFailed`. The seed passes if the simulated rank does the same. |
| 1316314 | The next run waits for one group without end. | A run stops at step 4 while group 0 is unreachable with its acknowledgement of step 5. The restarted service adopts step 5 as claimed, and starts the next run, which raises `min_final_step` to 5. `has_step_left` then holds for group 0, so it gets no transfer that would end its iteration, while `may_step` keeps its ended run out of every epoch. A drain or a restart of that group ends the stall. |
| 1319448, 1322633 | The only group fails every replay. | An epoch of one group saves a flipped bit, which on a real member takes [a stuck bit](single-group-saves-flipped-bit.md). A later checkpoint is complete, but only one service's log has the commit that names it. The other service takes over, and heals from the checkpoint before the corrupt step. The simulator reads both logs, so it does not exempt the job as unrecoverable. |

## Four seeds before the release of 0.7.0

All four also fail on 7acde37c. They pass on 0.6.0, whose simulator has other checks and mostly draws other faults for a seed. No check of the simulator was changed.

| Seed | Failure | Cause |
|---|---|---|
| 7701436 | `groups [0, 1] have 0 of 1 copies of the update of step 3` | No loss; the check is wrong, and the seed still fails. Group 1 returns on an old disk of the same epoch, whose commit record names step 1 and checkpoint 0. `_require_copies` in `departure_checks.py` takes the oldest checkpoint that any holder's disk names, including that disk, which it also counts as lost. It thus requires updates that the service had correctly deleted. Group 0's record names step 30 and checkpoint 24, and that checkpoint and the updates 25 to 31 have the required copy on both ranks. With that one violation only logged, the seed passes all other checks and saves step 308. |
| 7701483 | No step is saved for 60 s. | One of three groups is destroyed, and bad batches keep killing the others, which have no launchers. Each restart needs another force, which the simulated operator issues every 15 s. With a longer timeout the seed passes after seven forces. Listed, and added to `REPEATED_FORCE_SEEDS`. |
| 59000001114 | The drained groups do not exit. | [A rollback began without a checkpoint](rollback-skipped-checkpoint-on-suspended-disks.md). Fixed. |
| 8830002 | No step is saved for 60 s. | [A draining group waits in a stalled job](draining-group-waits-in-a-stalled-job.md). Listed. |

A second developer judged seed 7701436 independently, by counting the copies on each disk at the violation, and agrees. Group 0 has checkpoint 24 and the updates 22 to 31 on both ranks, and the retained checkpoints 0 and 8 pass the check. Only group 1's old disk names checkpoint 0, and no recovery starts from it while group 0's record exists.
The check fires once, 27 ms after that disk has replaced the current one, and before the service has admitted its process. The check is unchanged, since a narrower one would need its own review. `test_old_disk_of_the_same_epoch_is_no_violation` is the expected failure.

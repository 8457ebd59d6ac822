# An old disk completed proofs

**Partly overturned.** Without the proposing log, several old disks, or one beside empty ones, now stall: see [the later decision](restarted-disks-without-the-log.md).

The model tester `known` lost about 40 saved steps in four ways: by restoring one machine, by restoring a standby's machine beside
a paused service, by truncating a `progress` file, and by rerunning on the machines of an earlier run.

| Cause | Fix | Test |
|---|---|---|
| A recovery and an epoch change trusted every restarted group. | Both hold without any one of them. | `old-disk-is-no-proof`, `old-disk-is-no-voter` |
| `membership` without `progress` testified that nothing was acknowledged. | Such a disk counts as empty. | `tests/durability/test_record_files.py` |
| Several old disks look like a cold start. | A cold start waits 30 s for absent groups. | `cold-start-waits-for-absent-groups` |
| The holder of the lost steps was refused, and the job went on. | Its report repeats the recovery, which stalls on the conflict. | `conflict-stalls-the-job` |
| Any lower step counted as an ancestor, so a heal overwrote it. | Epoch records list each term's last step. | `diverged-group-behind-the-job` |

A term in every commit was not needed: the disk's own epoch record attributes its steps to terms.

**Cost.** A bare majority of an odd count stalls if one of its groups has restarted. To keep plain crashes out of that, the
launcher holds digests of the leader's last records in a memory file, which no backup contains. That adds two small writes to memory
per step, which were not measured. Sequence numbers would not do, since they restart on a wiped disk.
`test_bare_majority_continues_after_a_crash_under_its_launcher` shows it on real processes.

## Visibly old disks, and the forgotten conflict

With all groups present, a disk counted although another report showed a step that it had acknowledged and lacked. Such a disk now counts as lost
(`old-and-empty-disk-are-no-proof`). A conflict was only in the service's memory; its term record now has it (`conflict-outlasts-the-service`).
A service with another log still learns of it only from the holder.

In simulator seed 920224, one backup from before a growth of a single group was a whole proof. A cold start of a job of one or two groups now also
waits 30 s for the other groups of the service's `--groups` (`tests/scenarios/test_backup_before_growth.py`).

## What no rule on reports can fix

An old copy is a state that its disk really had. If no reachable record is newer, the reports are those of a job that stopped at that instant.

| Loss | The same reports follow from |
|---|---|
| Several old disks, or several copied machines that return, and absent holders | A power loss or partition, after which P5 promises progress with `min_replicas` groups |
| One old disk beside `min_replicas` − 1 empty ones | A power loss with the service's disk and those disks lost, which is P7's case for three to five groups |
| A snapshot with memory | A pause of that machine |

Discounting a restarted group also when all are present would stall three groups after one lost machine and a restart, and
`scenarios/power-loss-lost-disks.toml`. A job with `min_replicas` 1 could never resume. `tests/scenarios/test_known_losses.py` and
`test_two_old_disks_lose_no_step` are the expected failures.

For the second row, take three groups:

1. All machines lose power at step s. Disk 0 and the service's are lost. P7 covers that and all groups are healthy, so P5 requires step s + 1.
2. Only group 2 loses power at step s, when disk 1 is copied. Groups 0 and 1 save further steps. Then disk 0 and the service's are lost, and disk 1 is restored.

After a block-level restore, all disks have equal bytes in both, and no process survives, so the second computes step s + 1 again. For the first row, restore `min_replicas` disks
to step s and keep the others absent. For the third, replace the copy by a snapshot with memory, and the power loss by a pause. Clocks may jump, so they
show nothing. Only a counter that no restore resets could separate the executions, and the fault model has no such storage.

That proves a conflict between P5 and P7, not that the loss is unavoidable: a stall in both executions would keep the steps. Resuming is a chosen
trade-off, since the first execution has only ordinary faults, and would need `recover --force`.

The proof does not cover file-level restores, which [leaders detect](file-level-restores-lost-steps.md).

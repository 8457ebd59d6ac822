# A run ended without its last checkpoint

**Found by.** Model testers.

**Symptom.** The next run failed with `ReplayMismatchError`, or the final export failed.

| Trigger | Cause | Fix |
|---|---|---|
| The disks are full. | Only an epoch change deleted a retained checkpoint, and none follows the last step. | Each failed write deletes the oldest one, and is repeated. |
| A rank of every group is killed in the write. | The launcher restarted no program that had closed its Replica. | It restarts them once if the service reports no checkpoint. They rejoin the ended run, and so train no further. |
| A step outlasts `--drain-timeout`. | The launcher killed the members. | It first has the service abort that step. It also waits for other machines' writes once one stripe is written. |

A launcher exits with 1 if the checkpoint is still missing.

**Cost.** A rank that had succeeded beside a killed one repeats its code after the loop.

**Test.** `test_full_disks_at_run_end.py`, `test_last_checkpoint_kills.py` and `test_drain_timeout.py`, which were expected failures.

# A job whose newest step was lost refused a rollback

The model tester `fifth-operator` lost the disks with a job's newest steps, or restored backups that were taken 12 steps apart.
The job stalled as `missing_data` with intact retained checkpoints, and neither `recover --force` nor `rollback` resumed it.

**After a force** (a regression against 0.4.0). The status reported the new job id, which `rollback` sent. The service compared it with the
last epoch's id, and no epoch could start. It now accepts both ids until that epoch. The fork records the command's id as its parent,
so a later term recognizes the repeated command.

**With a running service.** The rollback lacked the confirmation of the lost disks and advised a force, which `missing_data` refused.
That force is now accepted if a checkpoint is retained, `min_replicas` groups respond, and only that confirmation is missing.
A rollback without a force still needs it, since another service may have those disks.

**Rejected attempt.** Reporting the old id until the first epoch also ended the stall, but heals and exports then had another id than the status.

Tests: `after-a-forced-recovery.txt`, `force-after-lost-disks.txt` and `force-while-it-waits.txt` in `tests/scenarios/rollback`.

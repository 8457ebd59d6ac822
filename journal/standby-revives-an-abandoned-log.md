# A standby takes over with a log that a restore has abandoned

**Partly overturned.** Such a standby now refuses every takeover, and names its remedy: see [the later decision](restarted-disks-without-the-log.md).

**Found by.** The model tester `fifth-record`. The bug is partly fixed, and 0.4.0 has it too.

**Symptom.** The groups and the service were restored from a backup, but not a standby that had served since. At the next takeover:

| The abandoned run had | Result on real processes |
|---|---|
| No rollback | `two histories conflict`. The advised force did not end the stall. A restart with an empty standby kept all 113 steps. |
| A rollback with saved steps | `cannot be rebuilt`. A restart with empty standbys kept all 88 steps, but no earlier retained checkpoint. |
| A rollback, and a kill before its first step | The job fell from step 87 to 0 under the rollback's id, and deleted its later checkpoints. |

**Cause.** The standby's logged epoch has a higher term than the restored job's. `_find_diverged_commit` assumes that a rollback
has kept or abandoned every commit with a lower epoch number.

**Partial fix.** A commit of the parent beyond the fork's `parent_step` is now a conflict, so that standby stalls and another can take over.
An earlier commit still looks like one that the rollback has abandoned. Discarding the log would also discard the evidence against old copies of disks. The storage page now says
to restore or empty the standbys' directories. With either, the takeover kept every step.

**Tests.** `tests/scenarios/test_abandoned_standby_log.py` tests the conflict, and has three expected failures.

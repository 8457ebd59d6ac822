# A service that kept running ignored another service's uploads

**Found by.** The model tester `tester-operator4`. Release 0.6.0 has all three faults.

| Symptom | Cause | Fix |
|---|---|---|
| After a partition, a service did not resume from its successor's seal. It advised a force, which continued from step 69, and the next upload deleted the sealed step 173. | A recovered service read the index again only after an error. | It reads the index every 5 s while groups wait for an epoch and none is a member. A force first repeats the recovery if a later term has uploaded a step that the job lacks. |
| A service resumed from another deployment's last upload, and its launchers exited with code 8 without a step. | Both services had used the same run number, so the upload's final commit ended the new processes' run. | The service remembers the run that it has announced, and continues that run at the upload's step. |
| That resume took 5 s longer, and reported missing data. | The learners kept the snapshot of their earlier transfer. | A resume from an upload retains only that upload's snapshot. |

**Wrong guess.** The first scenario of the partition passed without the fix. Its drains had reached the partitioned service too, and a surviving launcher let that service write to the witness. Both made it read the index.

**Cost.** An inactive job with waiting groups reads the index every 5 s.

## A force on an outdated index

The periodic read left a force on an index that was up to 5 s old, or older while the store was unreachable or a group was still a member. Three further scenarios lost the successor's upload.

| Case | Fix |
|---|---|
| The witness is unreachable. A recovered service accepted the force, since it had not sealed the index itself. | It refuses the force, as the manual already said. |
| The last read precedes the successor's write. | The forced epoch waits for a conditional write of the index, by the mechanism that removes a seal. If that write finds a later term, the recovery is repeated, which cancels the force. A stalled job also reads the index while it has members. |
| With `--no-witness`, a force needs no store. | The retention keeps the newest upload of a history that a force has left, if another term wrote it. |

**Rejected.** A refusal of every force whose index is older than a few seconds would refuse correct commands at random, and no read excludes a later write. The marker `unlisted` would keep the upload's objects, but `export` reads only listed uploads.

**Cost.** With a full or unreachable witness, a force on a running service now needs a restart with another `--checkpoint-url`. A kept upload is never deleted, also if the operator has abandoned it on purpose by a force and a rollback in a later term.

**Limit.** Without a witness, a force while the store is unreachable still continues from the disks. So does a force on a service that has not recovered, if another service seals the index after the last periodic read. The upload is kept in both cases.

**On real processes.** The tester's script of the force passed in one run, and that of the new run in one run with empty disks and one with old disks. An older reproduction that had failed in 2 of 4 runs passed in 4 of 4.

**Tests.** `tests/scenarios/test_other_deployment.py`.

## A race in the test of a partition

`test_only_one_side_of_a_partition_saves_steps` failed once on an overloaded machine. Service 0 still listed its partitioned members, so the 10 s of observation ended before their replacements had started. The observation now begins only once a service is recovering.

## An unrelated seed (open)

Seed 59000001114 fails with `the drained groups do not exit`, also without these changes. A stop arrives just after a rollback has begun, and the last upload fails with `no group can write a checkpoint of step 29` for the simulator's whole timeout. I did not examine it further.

# A service that kept running ignored another service's uploads

**Found by.** The model tester `tester-operator4`. Release 0.6.0 has all three faults.

| Symptom | Cause | Fix |
|---|---|---|
| After a partition, a service did not resume from its successor's seal. It advised a force, which continued from step 69, and the next upload deleted the sealed step 173. | A recovered service read the index again only after an error. | It reads the index every 5 s while groups wait for an epoch and none is a member. A force first repeats the recovery if a later term has uploaded a step that the job lacks. |
| A service resumed from another deployment's last upload, and its launchers exited with code 8 without a step. | Both services had used the same run number, so the upload's final commit ended the new processes' run. | The service remembers the run that it has announced, and continues that run at the upload's step. |
| That resume took 5 s longer, and reported missing data. | The learners kept the snapshot of their earlier transfer. | A resume from an upload retains only that upload's snapshot. |

**Wrong guess.** The first scenario of the partition passed without the fix. Its drains had reached the partitioned service too, and a surviving launcher let that service write to the witness. Both made it read the index.

**Cost.** An inactive job with waiting groups reads the index every 5 s.

**Limit.** A force still acts on the last index that the service has read. That is up to 5 s old, or older while the store is unreachable or the service still counts a group as a member.

**On real processes.** The tester's script of the force passed in one run, and that of the new run in one run with empty disks and one with old disks. An older reproduction that had failed in 2 of 4 runs passed in 4 of 4.

**Tests.** `tests/scenarios/test_other_deployment.py`.

## A race in the test of a partition

`test_only_one_side_of_a_partition_saves_steps` failed once on an overloaded machine. Service 0 still listed its partitioned members, so the 10 s of observation ended before their replacements had started. The observation now begins only once a service is recovering.

## An unrelated seed (open)

Seed 59000001114 fails with `the drained groups do not exit`, also without these changes. A stop arrives just after a rollback has begun, and the last upload fails with `no group can write a checkpoint of step 29` for the simulator's whole timeout. I did not examine it further.

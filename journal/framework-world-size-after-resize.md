# A resized framework job could not resume without the service's log

**Found by.** The model tester `frameworks`.

**Symptom.** After a growth from 3 to 4 groups and the loss of the service's disk, all groups were refused for `world_size=4`.

**Cause.** The integrations read the job's inputs from a service that learns them only when the groups join.

**Fix.** If the service knows no job, a group reads the last epoch on its own disk. One whose disk is also empty is still refused, and can be started again after the recovery.

**Test.** `test_process_count_survives_the_loss_of_the_service_log`.

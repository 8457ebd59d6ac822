# A resized framework job could not resume without the service's log

**Found by.** The model tester `frameworks`.

**Symptom.** After a growth from 3 to 4 groups and the loss of the service's disk, all groups were refused for `world_size=4`.

**Cause.** The integrations read the job's inputs from a service that learns them only when the groups join.

**Fix.** If the service knows no job, a group reads the last epoch on its own disk. One whose disk is also empty cannot tell a recovery from a new job, which waits for it to join. Its first process is still refused, but with an error after which a launcher restarts it.

**Test.** `test_process_count_survives_the_loss_of_the_service_log`, `test_world_size_from_before_a_recovery_is_no_permanent_refusal`.

# A rollback between two Replicas calls no `on_rollback`

**Found by.** The model tester `closing-record`.

**Symptom.** A process had seen steps 1 to 10, and was between two Replicas during a rollback. It contributed to the new job id
without the callback.

**Cause.** Each Replica's `JobIdentity` began without a previous fork, like a new process.

**Fix.** The process keeps the last fork that it has entered, for each data directory and job.

**Test.** `test_rollback_between_two_replicas_of_a_process_is_announced`.

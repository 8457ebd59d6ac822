# Accelerate's wait_for_everyone() was no barrier

**Found by.** The model tester `client-programs`.

**Symptom.** Groups loaded the previous epoch's file while the main process wrote the next.

**Cause.** It only waited until the step was saved.

**Fix.** Each script reports its position to the service, which also works across machines and after the last step. A script waits only for earlier
positions, so calls that a fault repeats or omits cannot deadlock.

**Cost.** A connection, a thread, and one message per step. After the last step, a process that is silent for 30 s counts as lost.

**Test.** `test_wait_for_everyone_follows_the_write_of_the_main_process`.

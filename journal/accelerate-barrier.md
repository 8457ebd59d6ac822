# Accelerate's wait_for_everyone() was no barrier

**Found by.** The model tester `client-programs`.

**Symptom.** Groups loaded the previous epoch's file while the main process wrote the next.

**Cause.** It only waited until the step was saved.

**Fix.** Each script reports its position to the service, which also works across machines and after the last step. A script waits only for earlier
positions, so calls that a fault repeats or omits cannot deadlock.

**Cost.** A connection, a thread, and one message per step. After the last step, a process that is silent for 30 s counts as lost.

**Test.** `test_wait_for_everyone_follows_the_write_of_the_main_process`.

## It opened early under faults

**Found by.** The model tester `torch-check`, and new tests of a takeover and a restart of the service.

**Symptom.** After a 2 s pause of the main process, the others passed the barrier without its file, and one step had two main processes.
The barrier also opened after a takeover, and in a group that a shrink had removed.

**Cause.** The service omitted members that were silent or had not reconnected, since no step was blocked and nothing would have removed them.
A removed group waited for nobody. After the last step, a new service took a script without a report for one that had exited.

**Fix.** Only membership counts, and a blocked barrier lets the detector remove a silent member. A removed group waits while the members can go on without it.
After a reconnection, the last barrier gives the other scripts 30 s to report.

**Cost.** A machine that falls silent before `wait_for_everyone()` stalls the job for `--progress-timeout`. A rollback still opens the barrier of the abandoned step,
since its epoch may need the waiting groups.

**Test.** `tests/frameworks/test_accelerate_barriers.py`.

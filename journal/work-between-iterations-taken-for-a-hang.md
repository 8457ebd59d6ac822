# Long work between two `iter_steps` calls removed a healthy group

**Found by.** A model developer, by reading the code, and then in a job of three groups.

**Symptom.** After 50 s between two loops, the first group to start its next loop was removed as hung at once.

**Cause.** Its busy time continued from the previous loop, and the heartbeat with the new final step carried it.

**Fix.** A new final step restarts the busy time.

**Tests.** `test_work_between_two_iterations_is_no_busy_time_of_the_next_step`.

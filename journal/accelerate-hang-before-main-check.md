# A hang of Accelerate's main process stalled the job for minutes

**Found by.** A model tester, as a lead.

**Symptom.** A script read `is_main_process` between micro-batches. A batch that hangs stalled four groups for 40 s, and its retry for 120 s.
Without the read, a hang costs 2.9 s.

**Cause.** The others wait for the main process, but the detector counts only waits for the all-reduce, so it applies the limit of a job-wide hang.
That wait was then reported as a computation, and the next limits are multiples of the slowest one.

**Fix.** A wait in `is_main_process` or `wait_for_everyone()` is no part of a computation. The same batch now stalls the job for 40 s, and each retry for 2.8 s.

**Open.** The first hang still takes 40 s. It doubles the limit until a step is saved, so a second one in that step made a stall of 120 s.
Counting the waiting scripts would remove a main process as late that only writes a file for 3 s before a barrier, which the service cannot tell from a hang.
Not waiting would drop what only the main process writes in that step. Neither was built.

**Test.** `test_wait_for_another_group_is_no_computation`, and `test_hung_main_process_is_removed_as_late`, whose trigger is an expected failure.

# A late group exited with 0 without its code after the loop

**Found by.** Model testers; it was a known issue.

**Symptom.** A group restarted shortly before the end, opened its next Replica late, or started the next run early.
Its final save was missing, and every exit code was 0.

**Cause.** Closing groups waited only for connected learners. A release of a late group looked like a drain. A process
that knew no run was assigned to the ended one after 20 s.

**Fix.** Closing groups also wait for programs that a launcher reports as running.
The 20 s inference is removed.

**Withdrawn attempt.** A group that still missed the end exited with 9, as did its launcher. One lost machine then made a
finished job fail for its scheduler, which would replace that launcher with one that waits without a bound. The documents
promise 0, and the run has finished, so the launcher only names the group.

**Cost.** A group that never returns delays the others' close by 60 s. A replacement that starts after the end waits,
since nothing tells it from the first member of the next run; `run --connect-timeout` bounds that.

**Test.** `test_closing_groups_wait_for_a_restart`,
`test_group_that_misses_the_second_run_executes_its_code_after_the_loop`,
`test_job_ends_although_a_restarted_group_is_still_starting` and
`test_member_that_knows_no_run_waits_for_a_repeated_command`.

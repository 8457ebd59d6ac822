# A late group exited with 0 without its code after the loop

**Found by.** Model testers; it was a known issue.

**Symptom.** A group restarted shortly before the end, opened its next Replica late, or started the next run early.
Its final save was missing, and every exit code was 0.

**Cause.** Closing groups waited only for connected learners. A release of a late group looked like a drain. A process
that knew no run was assigned to the ended one after 20 s.

**Fix.** Closing groups also wait for programs that a launcher reports as running.

**Withdrawn attempt.** A group that still missed the end exited with 9, as did its launcher. One lost machine then made a
finished job fail for its scheduler, which would replace that launcher with one that waits without a bound. The documents
promise 0, and the run has finished, so the launcher only names the group.

**Second withdrawn attempt.** Without the 20 s inference, a member that is killed in the last step, and restarted by anything
but its launcher, waited for good: `kill-in-last-step.toml` and `test_job_does_not_hang_at_its_end` failed. Its reports equal
those of an early member of the next run whose first target is that final step, so one of the two is misjudged. The kill is
the ordinary fault, and the early member's exit only leaves its run with one absent group.

**Cost.** A group that never returns delays the others' close by 60 s.

**Test.** `test_closing_groups_wait_for_a_restart`,
`test_group_that_misses_the_second_run_executes_its_code_after_the_loop`,
`test_job_ends_although_a_restarted_group_is_still_starting` and
the expected failures of `tests/scenarios/test_known_omissions.py`.

# A drained or starting group prevented the restart between two Replicas

**Found by.** The model tester `restore-check`.

**Symptom.** All running members were killed at the end of the first Replica. `run` reported the job as finished, and the second
Replica never trained.

**Cause.** Launchers retried only if every rank of the job had failed after its loop. A drained or starting group never does.

**Fix.** Such ranks no longer count against the retry. The rerun showed two more causes of a hang:

- A repeated Replica that was released only after the next run had started counted as having left that run, so nobody waited
  for its program's next Replica. It now stays in the run that it has repeated.
- The retry discarded the launcher's record digests, so a bare majority stalled like one whose launchers had restarted.

**Open.** A group whose machine is lost, or whose drain a restarted service has forgotten, still prevents the retry, since it
cannot be told from one that has completed the program. `run` exits with 8, and repeating it resumes the job:
`test_crash_between_two_replicas_is_restarted_beside_a_lost_machine`.

**Tests.** `test_crash_between_two_replicas_is_restarted_beside_an_absent_group` and
`test_repeated_replica_that_is_released_after_the_next_run_starts_has_not_left_it` in `tests/launcher/test_consecutive_runs.py`.

# A failed program was restarted into the job's next command

**Found by.** Model testers; it was a known issue.

**Symptom.** Its final save could hold a step of the next run.

**Cause.** A launcher followed the job into every later run.

**Fix.** It follows only if a program of a launcher that shared its run has opened another Replica.

**Cost.** If only replacements and programs without a launcher continue, the failed group gives exit code 8.

**Test.** `test_failure_after_a_run_is_not_restarted_into_the_next_command` in
`tests/launcher/test_consecutive_runs.py`.

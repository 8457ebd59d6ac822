# A crash between two Replicas was not restarted

**Found by.** The model tester `launcher-check`.

**Symptom.** The launcher hung below the minimum, or exited with 0 after the first of two stages.

**Cause.** It took the end of the first run for the end of the program.

**Fix.** It restarts the group when a program of its run opens another Replica. A
restart that does not heal gives exit code 8.

**Test.** `test_crash_between_two_replicas_is_restarted_when_the_next_run_starts` in
`tests/launcher/test_consecutive_runs.py`.

# A slow rank 0 ended an extended job

**Found by.** The model tester `launcher-check`.

**Symptom.** With rank 0 starting 25 s late, the job trained nothing and exited with 0.

**Cause.** The other ranks' first loop ended at the previous run's final step, so they were released as having missed
it. Only a leader reports `left_run_number`.

**Fix.** Ranks without a leader wait if their group was in the last epoch or closed its Replica, unless their launcher
belongs to that run.

**Cost.** Such a rank that is restarted by hand after the end waits until it gets a signal.

**Test.** `test_rank_of_an_extended_job_waits_for_its_slow_leader` in `tests/launcher/test_consecutive_runs.py`.

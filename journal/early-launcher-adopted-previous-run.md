# An early launcher took the previous run's end for its own

**Found by.** The model tester `launcher-check`.

**Symptom.** It killed its program during data preparation, and exited with 0.

**Cause.** A launcher belonged to every run that had not ended at its start, even if its groups had left that run.

**Fix.** It reads `left_run_number` from its groups' disks, or else uses the state `finished`, and ignores that run's
end unless a group enters an epoch.

**Cost.** Two small reads per group when a launcher joins a running job.

**Test.** `test_launcher_ignores_the_end_of_a_run_that_its_group_has_left` in
`tests/launcher/test_consecutive_runs.py`.

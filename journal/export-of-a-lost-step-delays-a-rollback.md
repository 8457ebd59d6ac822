# An export of a lost step delays a rollback (open)

The model tester `rollback-check` rolled back a job that stalled with `cannot be rebuilt`. With a periodic export, that took 52 s instead of 1 s; 0.4.0
needs 1 s. A rollback waits for each running export, and this one ends only by its timeout. No fix was attempted.

Test: the expected failure `test_rollback_of_a_job_with_missing_data_starts`.

# The status attributed a forced recovery's job id to a rollback

The model tester `closing-operator` forced the recovery of `ID-r2`. The status of the new id said "A rollback forked this
job from job ID".

A forced recovery changes the id, but keeps the record of the last rollback, from which `parent_job_id` comes. The note and
the documentation of that field now say that it names the job of the last rollback.

Test: `tests/monitoring/test_fork_summary.py`.

# A drained group that stayed hung never exited

**Found by.** A model tester.

**Symptom.** `drain` succeeded, but the group and its launcher kept running.

**Cause.** Its state was `draining`, and a launcher kills a group only as `hung`. A drained group had no limit
either.

**Fix.** A drained group has the limit of a learner, and `hung` precedes `draining`. A rank that has raised
`MemberReleased` extends its deadline for good.

**Failed attempt.** The precedence alone also killed a late group that had recovered after its drain and spent 40 s
in a `finally` block, which may save a model.

**Tests.** `test_cleanup_of_a_drained_group_is_no_hang`, and the tests with `drain` in their names in
`tests/scenarios/test_busy_times.py`.

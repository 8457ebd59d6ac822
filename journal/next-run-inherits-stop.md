# A new run inherited the stop of the last one

**Found by.** The model testers `launcher`, `service` and `known`.

**Symptom.** A second stage computed no step, and exited with 0.

**Cause.** A stop had no run. It was cleared only by a process of another launcher, and only if no
old session was open.

**Fix.** Runs are numbered, and a stop applies to one. A closing group syncs the number, and a
launcher tells its members its own.

**Rejected.** An environment variable: at a first start, the service has not recovered, and its log
may lack runs.

**Failed attempt.** Admitting no group of a later run while a stop is pending stalled 3 of 400
simulated seeds, in which the stop waited for a step.

**Cost.** New fields in the commit and progress records. A member that missed a stop and knows no
run waits: nothing tells it from the first member of the next run.

**Test.** The two `next-run` scripts in `tests/scenarios/test_runs.py`, and
`test_member_that_missed_a_stop_and_knows_no_run_waits_for_the_next`.

# A learner of an ended run hung after a rollback

**Found by.** The simulator, seed 1049647 at d65e36f.

**Symptom.** The next run rolled back to step 4 while a group still healed to step 6, where its own run had ended. That group never left its loop,
and the rollback needed its next Replica.

**Cause.** The leader kept the stop step that it had been told. Only the job could save that step again, and the job waited for the group.

**Fix.** Once such a learner holds the saved step and too few groups can advance the job, the service releases it as late: its code after the loop does not run.
So is a learner that has yet to learn its stop step, while the saved step is below `stage_start_step`. Letting the rollback wait for the heal was rejected: that heal may lack data, or be disconnected.

**Failed attempt.** The first fix lowered the learner's stop to the saved step. The model tester `force-check` showed that `iter_steps(20)` then ended
on step 0, and that the code after the loop ran on untrained weights, even if the rollback never took effect.

**Tests.** The two scripts with `is-released-by-a-rollback` in `tests/scenarios/test_runs.py`.

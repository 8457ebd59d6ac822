# Short iterations extended the reconfiguration hold

**Found by.** The simulator, seed 1251501 at 65aaa27.

**Symptom.** A learner had caught up, but its admission or resize waited for as long as another transfer was open.

**Cause.** No learner is admissible at the last step of an `iter_steps` call, so `plan_hold` reset the timer of `reconfiguration_hold` there.
With calls shorter than that delay, it never expired.

**Fix.** A boundary at which no member has a step left keeps the timer.

**Test.** `tests/scenarios/test_reconfiguration_hold.py` fails without the fix, with calls of four steps.

**Regression.** With one-step calls, the model tester `rollback-check` cancelled a shrink during its hold. Its timer remained, so a later drain did not wait.
A dropped operation now resets the timer. A cancelled drain, which was not tried, does not. Test: `test_cancelled_resize_does_not_shorten_the_next_hold`.

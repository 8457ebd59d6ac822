# A service restart made a healthy launcher give up

**Found by.** The model tester `launcher`.

**Symptom.** Exit code 8, "before any step was saved", at step 121.

**Cause.** A recovering service reports no saved step. The launcher read that as step 0, and applied the
start-up limit to old failures.

**Fix.** The launcher keeps the last reported step.

**Test.** `test_recovering_service_does_not_turn_old_failures_into_start_failures`.

# A stop after a rollback ended no loop

**Found by.** The model tester `history`.

**Symptom.** All members hung after `request_stop`.

**Cause.** The leader ended an iteration only above the end of the previous one, which the rollback
had abandoned.

**Fix.** A new iteration, or a stop below it, clears that step.

**Test.** `stop-below-the-end-of-an-earlier-iteration` in `tests/scenarios/test_runs.py`.

# The end of an iteration was taken for the end of the run

**Found by.** The model testers `history`, `service`, `launcher` and `operator`.

**Symptom.** With several `iter_steps` calls, unfinished jobs exited with 0, crashed groups were not
restarted, and resizes were dropped.

**Cause.** The status, the operations and three kinds of release compared the current call's target
with the saved step.

**Fix.** Only closed Replicas or a stop mark the commit record, and all of these read that mark.

**Cost.** Late members wait unless a launcher names their run.

**Test.** `staggered-restart-of-a-staged-program` and `resize-waits-between-iterations` in
`tests/scenarios/test_runs.py`, and the two crash tests in `tests/launcher/test_run_end.py`.

# A drain stalled the job without --force

- **Found:** The model testers `operator` and `operator-tools`.
- **Symptom:** `drain` exited with 0 and left the job below its minimum during a rollback, or beside
  a silent group.
- **Cause:** The check covered only members, counted silent ones, was skipped in a recovery, and ran
  only when the command arrived.
- **Fix:** `_find_drain_error` counts responsive groups and covers learners. It runs again when the
  group would leave, and then cancels the drain.
- **Cost:** A drain in a recovery with too few groups needs `--force`.
- **Tests:** `tests/scenarios/test_drains.py`.

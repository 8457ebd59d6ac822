# Ranks waited for a sibling that crashed between two Replicas

**Found by.** The model tester `second-check`.

**Symptom.** A job of one group hung.

**Cause.** The launcher ignored exits while the service listed the group as `finished`, which lasts until all ranks
have joined again.

**Fix.** A rank that opens another Replica records that, so its launcher no longer counts the job as finished.

**Test.** `test_only_group_is_restarted_between_two_replicas` in `tests/launcher/test_consecutive_runs.py`.

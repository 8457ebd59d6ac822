# A standby with an earlier job's log never takes over (open)

**Found by.** The simulator, seed 1251279 at 65aaa27. It repeats on real processes if `serve --standby` reuses its `--data-dir` for a new job.

**Symptom.** The service was lost, and the standby showed `no group has reported` although all groups voted.

**Cause.** The standby had once been the earlier job's active service. It rehearses a recovery on that log, which refuses every vote with
another job id. In the seed, a forced recovery had started the new job.

**Why it stays.** The standby would have to discard a log that may be the only record of the earlier job's newest step. That was not attempted.
On real processes, it took over after a restart with an empty directory.

**Changed.** The standby's reason names both jobs and the remedy, which `tests/scenarios/test_stall_advice.py` follows.

**Test.** An expected failure in `tests/scenarios/test_outdated_service_logs.py`, whose control empties the directory.

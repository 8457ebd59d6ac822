# No standby took over between two Replicas

**Found by.** The model tester `second-check`.

**Symptom.** The second Replicas waited for a lost service.

**Cause.** A new Replica knew only the `EPOCHFENCE_QUORUM` of its process.

**Fix.** A Replica leaves the standbys that it has learned for the next one.

**Cost.** A standby that starts between the two Replicas stays unknown until a service names it.

**Test.** `test_standby_takes_over_between_two_replicas` in `tests/launcher/test_consecutive_runs.py`.

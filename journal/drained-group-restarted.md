# A frozen group returned after its drain

**Found by.** The model tester `operator-tools`.

**Symptom.** `drain` succeeded, and the launcher later restarted the group.

**Cause.** Only exit code 0 told a launcher of a drain.

**Fix.** The status marks a confirmed drain. The mark is in the service's memory, so its restart
loses it.

**Test.** `test_frozen_group_is_not_restarted_after_its_drain`.

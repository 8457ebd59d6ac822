# `recover` named the wrong disks

**Found by.** The model tester `runbook-check`.

**Symptom.** With groups 0 and 1 on empty disks, it said that a force may abandon steps of "groups outside this service's --groups".

**Cause.** `_describe_risk` listed absent groups and those with later steps, but not those that reported an empty disk.

**Fix.** It lists them too.

**Test.** `test_risk_of_a_forced_recovery_names_the_groups_with_empty_disks`.

The model tester `change-check` got the same text from a service that had kept running, since only a recovery listed them.
Test: `test_risk_names_the_empty_disks_to_a_running_service`.

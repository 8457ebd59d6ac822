# No standby could take over after a power loss

**Found by.** The model tester `operator`.

**Symptom.** Launchers without `--groups` started no group, and `recover --take-over` was refused.

**Cause.** Launchers take the group count from a service, and a restarted standby knew none.

**Fix.** A launcher gives its standby the count of its groups' stored epoch, or the one that follows from its stored
ranks.

**Test.** `test_launcher_starts_its_group_after_a_power_loss_without_the_service`.

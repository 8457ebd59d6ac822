# A recovering or superseded service ended an added group

**Found by.** A documented limit, which the model tester `known` reproduced.

**Symptom.** `RefusedError`, "group=3 is outside 0..2", after a growth to four groups.

**Cause.** Members and launchers accepted the refusal after a few seconds, although that service could not
know of the growth.

**Fix.** The refusal carries the service's term and saved step. It is final once that service has saved a
further step, or its run has ended. A launcher applies the same rule to the status.

**Cost.** A mistyped index waits, with the reason in its log, while the job is stalled. A launcher with an
empty disk still exits if its `--groups` exceeds that of a service with an empty log, or if that service knows
only some of its groups: both look like a mistyped new job.

**Test.** `test_added_groups_wait_for_a_service_that_saves_no_step`,
`test_added_group_exits_only_after_the_refusing_service_has_saved_a_step`.

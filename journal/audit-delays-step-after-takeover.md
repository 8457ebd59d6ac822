# An audit delays the first step after a takeover (open)

**Found by.** A model developer, in one of 200 simulator seeds with a fixed global batch. Release 0.6.0 fails that seed too.

**Symptom.** Seed 40000001168 saves no step within 6.21 s after it has lost the service's machine and a group.

**Cause, by its trace.** The standby records its first epoch after 2.0 s, and the next one, without the lost group, after 3.4 s. That step is audited: one group computes for 2 s, and two groups then compute each other's batches.

**State.** No fix was attempted. To postpone the audit would save a step unchecked, and the simulator's limit is unchanged.

**Test.** The expected failure `test_audited_step_after_a_takeover_is_saved_within_the_timeout`.

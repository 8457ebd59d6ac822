# The default retention deletes the checkpoints of an upgraded job

**Found by.** The model tester `closing-operator`.

**Symptom.** A finished 0.4.0 job had ten retained checkpoints. Its first 0.5.0 run got `--retained-checkpoints 20` and had no step
left. The second omitted the option, as the changelog allowed, and deleted seven of them.

**Cause.** Settings are stored in an epoch record, and a run without steps starts no epoch. The second service found no recorded
value, and used the default of 4.

**Fix.** Without a recorded value, an omitted count is at least the number of the job's checkpoints. That also covers an operator who
never passes the option. A run without steps still records nothing. The tester's job therefore keeps ten checkpoints, not twenty,
and its next one replaces the oldest, so the changelog asks for the option until a step is saved.

**Test.** `test_default_deletes_no_checkpoint_of_a_job_without_recorded_settings`.

# A very fast restart copied a snapshot instead of replaying

**Found by.** An intermittent failure of the scenario `heal-by-replay`.

**Symptom.** The killed rank copied 32 MB where the scenario expects none.

**Cause.** Its transfer opened on the checkpoint that its own crash had caused, while that was still the saved step.
The planner took that for the end of a run, after which the update code may differ.

**Fix.** That rule no longer applies while the job is running.

**Test.** `test_learner_replays_to_a_checkpoint_at_the_head_only_in_a_running_job`.

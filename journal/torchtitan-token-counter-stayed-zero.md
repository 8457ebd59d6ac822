# torchtitan's `ntokens_seen` stayed 0

**Found by.** The model tester `connectors` (wrong-12).

**Symptom.** A subclass masked labels until 96 tokens had been seen, and so masked them forever.

**Cause.** Only `batch_generator` advances the counter, and the loop never calls it. The replaced methods maintain no other attribute that the loop omits.

**Fix.** Each iteration derives the counter from the job's consumed batches, so it is right after any fault. As in torchtitan, it includes the whole step in progress.
It is not saved, since a new entry would change the state of stored jobs. A process that computes no step, as in a repeated finished job, therefore lacks the total after `train()`.

**Cost.** None.

**Test.** `test_job_equals_torchtitan_through_a_kill` compares the counter in each step, and fails on 0.6.0.

**Remainder.** Each step now has the job's batch count as the metric `consumed_batch_count`, which is state, so every process has the total after `train()`. A last step of 0.6.0 lacks it. The test is `test_process_that_computes_no_step_has_the_token_count`.

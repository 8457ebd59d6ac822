# Speculative crashes exhausted a small job's restarts

**Found by.** The model tester `tester-batch4`, also in 0.6.0.

**Symptom.** A job of one or three groups reached six to eight raising batches per group, and exited with code 8. The same batches crashed again and again.

**Cause.** The tester suspected a slow growth of the replacement distance. A log of each crash's step showed something else: the step's own batches had succeeded, and all groups then
crashed in the speculative computation of the next step before any had acknowledged. The service blamed the healthy batches, replaced them, and kept the next row with its bad batches.
The simulator had missed it, since its bad batches failed only after a whole computation.

| Option | Outcome |
|---|---|
| Report the step with `ProgramRaised`. | Not built. The blame would be right, but the step would stay unsaved until the next row is healthy. Signals report nothing. |
| Wait for the commit in `Replica.__exit__`. | Not built. It covers only exceptions inside a `with` block. |
| No speculation in a step that has had an exit, or on a batch that has exited. | Chosen. A fixed global batch already had this rule. |

**Results.** In 112 simulated ranges of 3 to 30 batches per group, with 1 or 3 groups and 1 to 30 remaining steps, 51 reached the launcher's limit before, and 8 after this fix and [the next](bad-range-left-healthy-batches-pending.md).
Those 8 have one group and reach the range in their final step, where each batch gets two attempts. That stays open.

**Cost.** After an exit, one step does not overlap its commit with the next computation, and neither does one group before the batch's retry.
The changed timing lets seed 127 of `test_short_last_stage_survives_random_kills_until_its_end` pass. It stays as a normal case, and three other seeds still show that issue.

**Tests.** `test_crashes_before_each_acknowledgement_stay_within_the_launchers_limit`, and the last expected failure in `tests/scenarios/test_pending_batches.py`.

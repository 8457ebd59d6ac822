# Distant replacements left a gap at the final step

**Found by.** The tester `tester-batch1` (its find 4). Release 0.6.0 has it too.

**Symptom.** All 10 groups raised twice in one step, nine steps before the end. The job exited with 0, and 10 to 82 healthy batches were untrained.

**Cause.** We suspected the rule for mass exits, but the older rule for ranges did it. The groups returned six or seven at a time, so their exits counted as attempts on adjacent batches.
The replacements then passed over about 70 batches, and `close_final_gaps` exempted that row.

| Option | Outcome |
|---|---|
| Never exceed the remaining steps after exits. | Not built. A real range near the end would exhaust the launcher's restarts, where 0.6.0 finishes. |
| Exceed them once three rows have failed. | Rejected. Two exceptions of 10 groups fail over three rows of 6. |
| Exceed them once one group has exited four times in the step. | Chosen, for both kinds of global batch. |

A first form moved batches that had just failed back into the step. Their second exit counts as no attempt, so a real range was not passed within five restarts.
The capacity of the remaining steps now also excludes the retries of failed batches, which had left a gap of 2.

**Results.** The tester's two scripts left no gap in three runs each, with 10 groups on 4 shared cores.
In 144 simulated outages of 4 to 20 groups, up to three counted exits left a gap only within four steps of the end, of at most 12 batches.

**Cost.** A real range of crashing batches near the end takes up to three more restarts of its groups.

**Open.** Four exits still leave a gap, which was 89 to 140 batches with 4 groups and one batch per group. Hangs and unusable gradients keep their distance at once.

**Tests.** The last three in `tests/scenarios/test_transient_exceptions.py`, with an expected failure for four exits.

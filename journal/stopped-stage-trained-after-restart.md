# A stopped Replica trained in the next run after a restart

[Named stages](named-stages.md) have since fixed what this entry calls open, and its expected failures are ordinary tests.

**Found by.** The model tester `stage-check`.

**Symptom.** A program's first Replica ended by `request_stop` or `break`. After a crash in the second one, the restarted
program trained in the first again, with that loop's gradients and update, and without a warning.

**Cause.** Only a saved final step showed that a stage had ended. A stopped stage looked like a job to resume.

**Open.** Test: `test_stopped_stage_does_not_train_in_the_next_run_after_a_restart`, an expected failure.

## A failed attempt skipped training

Each Replica got a signature from its call stack, its `final_step` and the variables of the enclosing loops. Commits stored those
that a later Replica had followed, and such a Replica yielded no step. That fixed this bug, but the model tester `signature-check`
then broke ordinary programs that had worked:

| Program | Result |
|---|---|
| Reopens its Replica in a retry loop, or after each chunk of steps | Never resumed, and exited with 0 below its final step |
| Opens one more Replica in one group | The other groups skipped a stage |
| Calls `request_stop` in every stage at a time limit | The resume skipped the rest of the first stage |
| Loops over paths, in a second command with new files | Trained only on the last file |
| Has over 32 signatures, or a restarted rank | Hung |

These were worse than the bug, so the signatures are removed. Counting a program's Replicas fails in the same cases.

## Why no fix is possible

Two programs make the same calls: a first Replica ends by `request_stop` at step 30, a second saves step 31, and the process ends.
One stopped early on a metric, and must skip its first stage in the resume. The other stopped at a time limit, and must continue it.
Only the program knows which, so it has to derive that end from the saved state. `test_interrupted_first_stage_is_resumed` covers the second.

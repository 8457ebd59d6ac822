# A restart overwrites an earlier stage's result

**Found by.** A model tester, for [the restart after a rollback](rollback-restart-was-a-crash.md). The bug stays open.

**Symptom.** The known issue named only rollbacks, but one SIGKILL in the second stage has the same effect: the first stage's loop ends on the job's current step, and `save("pretrained")` writes that step.
So do a resume, a replaced machine, and several loops in one Replica. Release 0.6.0 documents that such a loop ends on a later step.

**Cause.** A restart runs the program from its start, and the job holds only its current state and some retained checkpoints.

**Why no refusal is right.** Take one program that compares the step with its final step before it saves, and one that does not. Both make the same calls of the library until the write, which the library does not see:
`torch.save` and safetensors open their files in native code. The first follows the documentation of 0.6.0, so a rule that stops the second also ends the first at each crash in a later stage.

These options were analyzed, and none was built.

| Option | Reason against it |
|---|---|
| The launcher exits instead of restarting after a rollback. | It ends correct jobs, and a scheduler's requeue or any crash still overwrites the file. |
| Each rank writes its state to its own disk at a stage's close, and loads it in a repetition. | A replaced machine has no such file. Each rank needs space for a whole shard per stage, instead of a stripe. |
| The job pins a checkpoint per stage, and a repeated stage heals to it. | It is the complete fix for stages, though not for loops. It changes the stored records, the retention, the rollback and the resize, which was too much for the last change before a release. |
| The close suppresses an exception that skips the rest of the `with` block. | It misses a save after the block, and skips assignments that correct programs need. |
| An audit hook refuses to overwrite files until the next stage opens. | It misses native writers, and refuses logs and caches. |
| `model.state_dict()` raises until the next stage opens. | It misses NumPy programs, and refuses a correct save under the step's index. |

**What changed.** The close of a repeated stage warns, the documentation's example checks the step, and the known issue names all restarts. None of these prevents the write.

**Tests.** `test_code_after_an_earlier_stage_sees_its_own_result_after_a_crash` is the new expected failure. `test_restart_in_a_later_stage_warns_of_the_state_after_the_earlier_one` covers the warning.

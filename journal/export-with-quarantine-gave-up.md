# A continuing job gave up on the quarantined batches

**Found by.** A model tester, on 0.6.0.

**Symptom.** A job of one group continued from an export with four quarantined batches, and exited with code 8 before its first step.

**Cause.** Those batches are pending, so they came first and replaced one another. The launcher allows three failures before the first step.

**Fix.** Once more pending batches have failed in a step than it has contributors, and no new batch has, `find_replacement_distance` selects new batches. Carrying the quarantine in the position was rejected, since a continuing job is documented to try those batches again.

**Cost.** The job quarantines those batches again, with a restart per attempt.

**Test.** `test_new_batch_replaces_pending_batches_that_keep_failing`.

A `--reproducible` job keeps each step's batches, so this does not apply to it.

# A second Replica with another update could not resume

[Named stages](named-stages.md) have since fixed what this entry calls open, and its expected failures are ordinary tests.

**Found by.** The model testers `history-check`, and `stage-check` (an update that raises, and a rollback).

**Symptom.** After a power loss in the second stage, every start ended in `ReplayMismatchError`.

**Cause.** The restarted program's first Replica healed to the last step, and so replayed the second stage's updates
with its own function.

**Fix.** After a mismatch or an exception, an earlier stage's iteration ends on the snapshot. The next Replica replays
the rest. After a rollback, a checkpoint is written as soon as the job passes that stage's end again.

**Open.** Before that step, the first Replica has steps left, and its update cannot rebuild the saved ones.
[Signatures](stopped-stage-trained-after-restart.md) fixed that, but were withdrawn: `test_resume_within_the_first_stage_after_a_rollback_from_the_second`.

**Cost.** Its code after the loop sees that checkpoint instead of the last step.

**Test.** `test_second_replica_with_another_update_is_resumed`, and the scenario `stage-gets-a-checkpoint-again-after-a-rollback`.

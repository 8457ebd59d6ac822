# A second Replica with another update could not resume

**Found by.** The model tester `history-check`.

**Symptom.** After a power loss in the second stage, every start ended in `ReplayMismatchError`.

**Cause.** The restarted program's first Replica healed to the last step, and so replayed the second stage's updates
with its own function.

**Fix.** After a mismatch, an iteration whose final step is not above the snapshot ends on that snapshot. The next
Replica replays the rest.

**Cost.** Its code after the loop sees that checkpoint instead of the last step.

**Test.** `test_second_replica_with_another_update_is_resumed`.

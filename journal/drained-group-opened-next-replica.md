# A drained group trained on in its next Replica

**Found by.** The model tester `history-check`.

**Symptom.** `drain` succeeded during an evaluation after the first loop, and the group was admitted again.

**Cause.** Only the iteration raises `MemberReleased`, and it had ended.

**Fix.** The close records the drain, and opening the next Replica raises `MemberReleased`.

**Test.** `test_group_that_is_drained_after_its_loop_opens_no_further_replica`.

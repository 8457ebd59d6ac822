# A shrink waits for a regular checkpoint after a loss before step 0

**Found by.** The model tester `ending-check`.

**Symptom.** A group was killed before step 0 was saved. The `resize` that removed it returned after 54 s, at step 256, instead of 1 s.

**Cause.** The service does not know the holders of step 0's checkpoint, so it counts a removed group as needed until the next one.
This shrink changes no holder, and so starts none.

**Not fixed.** No fix was attempted. An earlier epoch may have written that checkpoint, so the current holders are no proof.

**Test.** The expected failure `test_shrink_without_a_lost_group_needs_no_regular_checkpoint`.

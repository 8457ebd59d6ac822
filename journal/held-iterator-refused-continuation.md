# A held iterator refused the continuation of an Accelerate job

**Found by.** The model tester `tester-frameworks` (its find 7), as a regression of [the marker for an unchanged end](accelerate-continued-without-its-marker.md).

**Symptom.** A script left `bar = tqdm(enumerate(loader))` by `break` at `max_steps`. Its extension on the same disks was refused.

**Cause.** The held generator had not been closed, so no state was recorded, and no marker was written.

**Fix.** A process that has submitted the final step writes the marker unless it has seen a change.

**What remains.** As in 0.6.0, a change after such a loop is not detected, since nothing signals the loop's end. That is a known issue with an expected failure.

**Test.** `test_continuation_after_a_held_iterator_is_refused_only_for_a_change`.

# Clipping applied to a group's own gradient, or to none

**Found by.** The model tester `connectors`.

**Symptom.** Edits through `.data`, or with two optimizers, changed the local gradient with no error. One group that skipped its clipping call left the mean unclipped.

**Cause.** The guard compared tensor versions, and only after an overlapped backward pass. A group without a limit proposed infinity as a change.

**Fix.** With several contributors, the norms after each backward pass are compared before the next one and before the step. The limit names its step, so only
groups that clip propose one.

**Cost.** Two norms of the gradient per micro-batch.

**Test.** `test_edit_of_the_local_gradient_is_refused`, `test_step_is_clipped_if_any_group_clips_it`.

# A scheduler counted as saved because a saved object referred to it

**Found by.** The model tester `adapter-check`.

**Symptom.** After a resume, the rate was 0.076 instead of 0.005.

**Cause.** A reference from an object of `state=` was taken for a wrapper.

**Fix.** The guard increments the scheduler's counter temporarily, and requires the encoding of `state=` to change.

**Cost.** A wrapper that derives the scheduler's position from its own counter is refused, until the scheduler is in
`state=` too.

**Test.** `test_scheduler_that_a_saved_object_only_refers_to_is_refused` in
`tests/torch_adapter/test_changes_outside_steps.py`.

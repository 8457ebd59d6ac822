# A later DiLoCo stage was refused after a non-persistent buffer had changed

**Found by.** A model tester of the frameworks. 0.6.0 was correct.

**Symptom.** With a count of tokens per expert in such a buffer, the second stage ended with exit code 8.

**Cause.** Each constructor declared the buffers' current values as an input of the job.

**Fix.** The input has the values at the model's first `DiLoCo`, and omits the buffers in `derived_attributes`.

**Cost.** None.

**Test.** `test_later_stage_accepts_a_changed_non_persistent_buffer`.

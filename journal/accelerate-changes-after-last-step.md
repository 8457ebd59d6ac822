# A continued Accelerate run lacks the changes after its last step

**Found by.** A model tester.

**Symptom.** A run ended inside an epoch, and the code after the inner loop updated a registered best score. The next run lacked it.

**Cause.** Only the next step's update records an epilogue. The next run repeats that epilogue, but its inner loop does not end there.

**Fix.** None. The job stores nothing outside a step. Ending the inner loop there again would repeat the code for the end and the start of an epoch,
such as a scheduler's step, so the weights would differ from those of an uninterrupted run, which they now equal.

**Test.** `test_registered_object_keeps_its_change_after_the_last_step`, an expected failure.

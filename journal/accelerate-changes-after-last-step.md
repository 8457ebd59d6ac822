# A continued Accelerate run lacks the changes after its last step

**Found by.** A model tester.

**Symptom.** A run ended inside an epoch, and the code after the inner loop updated a registered best score. The next run lacked it.

**Cause.** Only the next step's update records an epilogue. The next run repeats that epilogue, but its inner loop does not end there.

**Why the change is not kept.** The job stores nothing outside a step. Ending the inner loop there again would repeat the code for the end and the start of an epoch,
such as a scheduler's step, so the weights would differ from those of an uninterrupted run, which they now equal.

**Failed attempt.** A continued run ended its inner loop on the previous run's last step. That kept the best score, but a registered rate that is halved per epoch
was halved once too often, and the final weight was 6 instead of 7 (`test_run_that_ends_inside_an_epoch_does_not_change_later_steps`). Both are assignments
to a registered object by the same code, so no rule keeps one and drops the other.

**Fix.** This entry first concluded that none exists, but a refusal does. The run records the lost change in a file, and its continuation is refused
unless it passes `discard_epoch_end=True`. See [a later decision](framework-remaining-wrong-results.md).

**Test.** `tests/frameworks/test_accelerate_run_ends.py`.

# `sync_gradients` was true in each micro-batch of the first step after `loss.backward()`

**Found by.** The model tester `fifth-clients`. 0.4.0 did not have the bug.

**Symptom.** A loop without `accumulate` that steps and calls `model.zero_grad()` if `sync_gradients` silently dropped three of four micro-batches of step 1.

**Cause.** The flag keeps the previous batch's value until it is known that the script omits `accumulate`. Only `accelerator.backward` or a step's last micro-batch showed that.

**Fix.** Gradient hooks detect any backward pass of a training batch. They leave the flag of `GradientState` alone, which decides whether `optimizer.zero_grad()` has an effect.

**Cost.** One hook per parameter and micro-batch.

**Test.** `test_sync_gradients_is_true_only_after_the_last_backward_pass`.

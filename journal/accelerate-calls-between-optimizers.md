# The first of two Accelerate optimizers never trained

**Found by.** The model tester `reports`.

**Symptom.** `step()` and `zero_grad()` for each optimizer in turn left the first one's parameters unchanged. Its schedule was a step ahead.

**Cause.** All optimizers step in the last `step()` call, and the calls in between took effect before it.

**Fix.** Calls on a prepared optimizer or scheduler wait for the update, gradients that a module dropped are put back, and other changes are refused.

**Test.** `test_call_between_two_optimizer_steps_follows_the_first`.

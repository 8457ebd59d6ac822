# A second backward() for one batch crashed

**Found by.** The model tester `adapter-programs`.

**Symptom.** An Accelerate script with two losses failed with "replica.backward() is the last backward pass of a step".

**Cause.** The first call for a step's last batch hands its gradients to the all-reduce.

**Fix.** A further call withdraws them, and that process no longer overlaps its backward pass with the all-reduce.

**Test.** `test_batch_may_have_several_backward_calls`.

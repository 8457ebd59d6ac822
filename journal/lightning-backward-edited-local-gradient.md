# `LightningModule.backward` could edit one group's gradient

**Found by.** The model tester `tester-clients` (its find 7).

**Symptom.** An override that clipped after `loss.backward()` gave the weight 0.0 instead of DDP's -4.0.

**Cause.** The gradient's norms were recorded only after the override had returned.

**Fix.** During the override of a step's last micro-batch, gradient hooks record the norms at the end of each backward pass, and an edit after one is refused. DDP does not reduce the earlier micro-batches either, so an edit there has DDP's result.

**Cost.** Only programs that override `backward` pay for two more passes over the gradient: 8 ms on a forward and backward pass of 83 ms, with 3.2M parameters on one core.

**Tests.** `test_backward_override_may_not_edit_the_gradient` and `test_edit_between_two_backward_passes_is_refused`.

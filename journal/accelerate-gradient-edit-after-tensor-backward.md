# `loss.backward()` bypassed the refusal of gradient edits under Accelerate

**Found by.** The model tester `fifth-clients`.

**Symptom.** With `torch.nn.utils.clip_grad_norm_`, each group silently clipped its own gradient. The weights were 2.2% from DDP's.

**Cause.** Only `accelerator.backward` created the `GradientGuard`, and checked that no `optimizer.step()` was pending.

**Fix.** In a step without `accelerator.backward`, gradient hooks record the norms at the end of each backward pass, and the last `optimizer.step()` compares them.
A backward pass into a parameter whose step is pending is refused too, since a plain loop has updated it by then.

**Cost.** One norm per gradient and backward pass. As after `accelerator.backward`, the refusal includes a division by a constant, which looks like clipping.

**Open.** An edit between two such backward passes is not detected. Scripts also restore gradients there, which must not be refused. `mean_loss` is 0, since no hook sees the loss.

**Test.** `test_gradient_that_differs_from_ddp_is_refused` and `test_changes_by_a_backward_pass_are_not_refused`. The triggers of `test_mean_loss_covers_the_backward_pass`
and `test_edit_between_backward_passes_is_refused` are expected failures.

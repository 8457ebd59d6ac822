# `loss.backward()` bypassed the refusal of gradient edits under Accelerate

**Found by.** The model tester `fifth-clients`.

**Symptom.** With `torch.nn.utils.clip_grad_norm_`, each group silently clipped its own gradient. The weights were 2.2% from DDP's.

**Cause.** Only `accelerator.backward` created the `GradientGuard`, and checked that no `optimizer.step()` was pending.

**Fix.** In a step without `accelerator.backward`, gradient hooks record the norms at the end of each backward pass, and the last `optimizer.step()` compares them.
A backward pass into a parameter whose step is pending is refused too, since a plain loop has updated it by then.

**Cost.** One norm per gradient and backward pass. As after `accelerator.backward`, the refusal includes a division by a constant, which looks like clipping.

**Correction.** An edit between two such backward passes, and a `mean_loss` of 0, were first left open. A tensor hook now compares the norm before each pass,
and `mean_loss` is refused in such a script. See [a later decision](framework-remaining-wrong-results.md).

**Test.** `tests/frameworks/test_accelerate_tensor_backward.py`.

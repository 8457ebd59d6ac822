# Hooks after the optimizer's step saw no gradients

**Found by.** A model tester, in Lightning's `on_train_batch_end`. The Trainer's `on_optimizer_step` and an Accelerate script before `zero_grad()` had it too.

**Symptom.** A logged gradient norm was 0, or the hook failed on `None`.

**Cause.** The update clears the gradients, which are views of arrays that the core stores and reuses.

**Fix.** A contributor copies the clipped mean gradient after the optimizers' step, and has it in `grad` until the next batch is loaded.
No gradient is saved, so a repeated or undone step has zeros, and the frameworks' loggers omit those hooks' values.

**Cost.** One copy of the gradient per step.

**Test.** `test_batch_end_hook_sees_the_mean_gradient`, `test_optimizer_step_hook_logs_the_clipped_gradient`, `test_gradients_are_readable_until_zero_grad`.

**Saved statistics.** A callback that put the gradient into its `state_dict` saved the zeros of a repeated hook. The replayed update could
supply the gradient, but not after a restart from a checkpoint of that step. NaN instead of zeros would miss a comparison such as `norm > limit`.
The first refusal covered only a change of saved state within the same call. [A later decision](framework-declared-reads.md) refuses the read itself.

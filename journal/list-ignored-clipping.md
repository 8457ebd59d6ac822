# Clipping after a list's last batch had no effect

**Found by.** The model tester `adapter` (wrong-7).

**Symptom.** `clip_grad_norm_` before `submit_gradients()` clipped nothing with `accumulate=True`, although the documents promised a refusal.

**Cause.** Every `grad` is `None` there, and such code skips those parameters.

**Fix.** After the last batch, each `grad` is a tensor without memory that raises at any operator but `zero_`. Reads are refused too, since `if norm > limit` would otherwise skip its branch.

**Why it is not made to work.** `grad` could hold the group's sum, but clipping that depends on which batches the group has. A fault would then change the result, which a fixed
global batch exists to prevent. A step that is yielded again for a lost batch would even clip in parts. `max_grad_norm` clips the step's mean, and the error names it.

**Cost.** It takes 0.8 ms per step for 400 parameters on a loaded machine, only with `accumulate=True`.

**Tests.** `test_use_of_a_gradient_after_the_last_batch_is_refused`, and `test_max_grad_norm_clips_a_list_despite_zero_grad` for the remedy.

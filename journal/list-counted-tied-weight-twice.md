# A list counted a weight of two pipeline stages twice in the norm

**Found by.** The model tester `adapter` (wrong-7): a norm of 2.591 instead of 2.032.

**Cause.** The stages compared their gradients at the step's end, when the last batch had cleared them.

**Fix.** Each batch compares them, as a loop without `accumulate` does.

**Cost.** One gather among the stages per batch instead of per step, only with `max_grad_norm` and `pipeline_mesh`.

**Test.** `train_tied_stages` in `test_list_rules.py`.

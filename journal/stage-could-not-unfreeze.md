# A later stage could not unfreeze a layer

**Found by.** The model tester `tester-adapter`. The stage created its Replica with `requires_grad=True`, as the manual demands, assigned the flags in every step, and was refused.

**Cause.** The flags before the loop were compared with the saved ones, although a step may assign others.

**Fix.** The refusal waits for the stage's first submission, and applies only if that step has left the saved flags. It names both remedies. A stage that passes a frozen
model has another layout, as in 0.6.0, and that error now says how to create the Replica.

**Option that was rejected, without a trial.** Applying the program's flags in the first step would depend on this process's record of the previous stage, which a restart may lack.

**Test.** `test_later_stage_unfreezes_a_layer_only_in_a_step`.

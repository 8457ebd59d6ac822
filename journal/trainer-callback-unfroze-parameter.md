# A Trainer callback that unfroze a parameter got advice that it could not follow

**Found by.** Model testers.

**Symptom.** The job ended with the advice to create the Replica before freezing, but a framework's script creates none.

**Cause.** The reduced parameters are fixed before the first step, as under DDP.

**Fix.** The refusal names a freeze inside the first step, which works. Reducing every optimized parameter instead would change the layout of stored jobs, and all-reduce each frozen base model.

**Test.** `test_callback_unfreezes_only_a_parameter_that_a_step_has_frozen`.

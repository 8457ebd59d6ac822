# `end_of_dataloader` was never true in training

**Found by.** The model tester `fifth-clients`.

**Symptom.** A script that saves if `gradient_state.end_of_dataloader` or `loader.end_of_dataloader` wrote none of its 5 checkpoints, and exited with 0.

**Cause.** The job's batches bypass Accelerate's loader, which sets that flag and registers itself in `GradientState`.

**Fix.** A `TrainingIteration` is registered instead. Its flag is true for the last micro-batch of an epoch's last step, also in a repeated epilogue, and false once that step is undone.
A script that has read a true flag may `break`, which would otherwise be refused as an incomplete epoch.

**Cost.** Such a script waits until the epoch's last step is saved in that iteration, instead of after it.

**Test.** `test_end_of_dataloader_equals_a_plain_loop_after_kills`.

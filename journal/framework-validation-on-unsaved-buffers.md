# Validation between micro-batches used unsaved buffers

**Found by.** The model tester `frameworks`.

**Symptom.** With BatchNorm and a `val_check_interval` that splits a step, groups measured different losses and deleted each other's best checkpoint.

**Cause.** The step in progress had already changed each group's running statistics.

**Fix.** Evaluations and checkpoints inside a step see the saved buffers, in Lightning and in `Trainer.evaluate` and `predict`. Those two calls now
also get `evaluation_timeout` in a callback, where they counted as a hang.

The buffers are copied before the first micro-batch. A first attempt took those of the saved step, which hid the changes of its epilogue, such as a moving average.

**Cost.** A copy of the persistent buffers per step.

**Test.** `test_validation_inside_a_step_uses_the_saved_buffers`, `test_evaluation_in_a_callback_uses_the_saved_step`.

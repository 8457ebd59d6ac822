# Accelerate had no main process where a script needed one

**Found by.** The model tester `connectors`.

**Symptom.** Most checkpoints lacked the model that a `save_state` hook writes on the main process. Nothing was written at the start of epoch 0.

**Cause.** The main process was the lowest contributor of a step that the process had seen saved, while any group may write a checkpoint.

**Fix.** The writer is the main process during its write. Without such a step, it is the epoch's lowest group.

**Cost.** A group that rejoins may repeat what the main process wrote for one step.

**Test.** `test_step_zero_has_a_main_process_and_each_writer_is_one`.

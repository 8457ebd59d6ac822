# Assigning `data` detached a tensor from the saved state

**Found by.** The model tester `clients`. The cases of parameters and of the loop were found while fixing it.

**Symptom.** A momentum's norm fell from 1.32 to 0.57 in a resume. A hook that assigned `grad.data` left 15 saved
steps that no replay could reproduce.

**Cause.** The assignment changes neither a tensor's identity nor its version, which is all that the adapter
compared. Gradient views that a hook had rebound were reused for packing. A loop's `data.zero_()` on optimizer
state passed too, since that state had no checksum after a computation.

**Fix.** After each update, rebound parameters and optimizer state are copied back into their memory. Hooks get new
gradient views. Optimizer state is verified after each computation, as parameters are; sampling it would miss a
reset of single rows.

**Cost.** One more checksum of the optimizer state per step, and the other one no longer runs in the background.
With 17 million parameters and AdamW, in two pairs of runs on a loaded machine, steps took 2 and 5% longer at 256
samples, and 3 and 35% longer at 16.

**Test.** `test_custom_optimizer_equals_a_plain_loop` and `test_hook_that_assigns_data_equals_a_plain_loop` in
`tests/torch_adapter/test_update_writes.py`. `test_writes_to_optimizer_state_through_data_are_refused` in
`tests/torch_adapter/test_changes_outside_steps.py`.

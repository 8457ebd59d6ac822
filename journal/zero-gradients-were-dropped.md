# `zero_grad(set_to_none=False)` had no effect

The model tester `closing-clients` trained alternating task heads with Accelerate, and skipped batches with Lightning.
Without a fault, the weights ended 9 to 11% of their norm from a plain loop's, also with 0.4.0. There an unused parameter
keeps a zero gradient, so momentum and weight decay move it. `FrameworkLoop.load_batches` set every gradient to `None`.

It now zeroes those that the epilogue has left, so the program's own `zero_grad` decides, wherever it is called.
A repeated epilogue sees zeros on all trainable parameters, so each update saves a mask of the parameters that had a
gradient, and only they keep one. The contributor adds the mask's key, so an earlier version's update replays without it.
A module's `zero_grad` between two optimizers' steps was undone, and is now repeated after the update.

Cost: one zero tensor per gradient in each Lightning step, and one bit of state per parameter. A plain `Replica` is
unchanged, since `submit_gradients` replaces `zero_grad`.

Test: `tests/frameworks/test_unused_gradients.py`.

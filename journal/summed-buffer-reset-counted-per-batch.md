# The reset of a summed buffer counted once per batch

**Found by.** A model tester. It was a [known issue](corpus-of-module-attributes.md).

**Symptom.** `on_train_epoch_start` zeroed a counter that `buffer_reductions` declared as `"sum"`. With three batches per step, the counter was -15 instead of 9.

**Cause.** Each batch contributes the difference between its buffer and the saved one, so every batch subtracted the old value.

**Fix.** A summed buffer that is all zero before the step's batches counts as reset. Its batches contribute their differences from zero, and a flag makes the update clear the buffer first.
The flag has a key of its own, so an older update replays as before. That point exists at the end of the prologue of `accumulate=True`, and at the start of a framework's step.

| Rejected option, by analysis | Reason |
|---|---|
| Count every change before the batches once. | A hook at a step's end may add its own group's samples, which must be summed. |
| Take a buffer that a batch leaves at zero for reset. | A batch that subtracts 1 from 1 looks the same. |
| Refuse a negative total. | A signed sum is correct, and two batches per step give 0 instead of a negative value. |
| Observe `zero_` on the tensor, or check in a forward pre-hook. | The first misses assignments and slices. The second changes the model, and misses a reset inside `forward`. |

**Cost.** Each summed buffer adds one number to the update, and one scan per step.

**Open.** A loop without `accumulate=True` has no such point. A reset inside a batch, a partial reset and a decay still count per batch.

Two further fixes were prototyped, and ran two steps of three batches in a plain loop, with a saved value of 4. Each makes a correct program wrong, or would refuse it:

| Each batch runs | Expected | Today | An observed `zero_` is a reset | A batch that ends at zero is a reset |
|---|---|---|---|---|
| `c.zero_(); c += 1` | 3 | 13 | 3 | 13 |
| `c += 1; c.zero_()` | 0 | 16 | 0 | 0 |
| `old = int(c); c.zero_(); c += old + 1` | 10 | 10 | 48 | 10 |
| `c -= 1` | -2 | -2 | -2 | 0 |

No observer of the buffer can be exact. With a saved 4, a program that logs `int(c)`, resets it and adds a count of 5 makes the same calls with the same values as the third row, and expects 15 instead of 7.
They differ only in the data flow through a Python number. A trial with another saved value would show it, but would compute every step twice. A fix therefore needs a declaration of the reset, which is a new interface.

**Tests.** `tests/frameworks/test_summed_buffers.py`, and `test_reset_of_a_summed_buffer_counts_once` with its expected failure.

# A forward pass in `no_sync` updated a module without gradients

**Found by.** The model tester `tester-adapter`, in the fix of [wrong-7](list-lost-deferred-gradients.md). A GAN's frozen discriminator moved by 0.1, or the empty backward pass raised.

**Cause.** Any forward pass in `no_sync` started a reduction, and DDP's reducer assigns zeros to a parameter without a gradient.

**Fix.** Only a backward pass that has left unreduced gradients starts one. The ranks then count who has each gradient, and restore `None` where none has.
Parameters that are frozen at that time take part, since the reducer waits for them.

**Cost.** One all-reduce of an integer per parameter, in a deferred reduction only.

**Tests.** `defer_without_gradients` and `defer_with_frozen_layer` in `test_list_rules.py`.

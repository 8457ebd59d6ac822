# The test for a changed sampler left a wrapped sampler at epoch 0

**Found by.** The model tester `callback-check` (K12).

**Cause.** With persistent workers, the loader called `set_epoch(0)` on the program's sampler, and restored only its attributes and those of its attribute `sampler`.

**Fix.** It calls that on a deep copy, which shares memory maps and arrays of over 64 MiB. A sampler that takes over 1 s to serialize is not copied, since its workers restart anyway.
If the program's sampler has changed nevertheless, through a global or a closure, the loader refuses it and names two remedies.

**Failed attempt.** The first version raised inside the loader's retry, whose second try found the epoch at 0 already and passed. The digest is now computed outside the retry.

**Cost.** One copy and two more serializations per loop or epoch, only for a sampler with `set_epoch` and persistent workers.

**Tests.** `test_persistent_workers_leave_the_epoch_of_a_wrapped_sampler` and `test_epoch_that_a_copy_shares_needs_a_declaration`.

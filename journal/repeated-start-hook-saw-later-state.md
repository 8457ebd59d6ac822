# A repeated start hook saw the later state of its callback

**Found by.** The model tester `tester-checks` (its find 2). Release 0.6.0 has it too.

**Symptom.** `on_train_epoch_start` halved a callback's saved `scale`, and assigned it to the module. After a resume inside an epoch, the rest of it trained with 0.125 instead of 0.25.

**Cause.** By the code, the repeated hook gets the callback's state of the saved step, which already has that epoch's change. Its assignment clears the missed change without a comparison with the job's value.

**Fix.** The epoch's first step saves the states that the callbacks with such a hook had before it, in Lightning and in the `Trainer`. A repeated hook gets those, and the callbacks then return to the saved step.
That also corrects a hook that only reads a counter which the batches change. Saving only the states that the hook changes would have missed it.

**Cost.** The record adds up to 1 KiB to the 4 KiB that this one step may change, and to the 64 KiB of the state. Without that bound, a callback with a long history would be refused. A program without such a callback has no record.

**Open.** A larger state, a hook of the module that changes a callback, and the epoch in which a job of 0.6.0 resumes still get the later state.

**Tests.** `tests/frameworks/test_lightning_repeated_hooks.py`, with an expected failure for the large state.

This fix had a regression, and [a later entry](repeated-start-hook-lost-later-change.md) narrows it.

# A stream without a worker ignores a change until its pass ends

**Found by.** A model, while reading the loader, and for samplers the model tester `adapter-programs`.

**Symptom.** A program assigns another list to its stream between two loops. The second loop continues with the old list. A process
that starts later reads the new one, and the comparison of batches then refuses it.

A `WeightedRandomSampler` that got new weights before each loop was one epoch late, and with persistent workers never saw them.

**Cause.** The loader keeps its iterator across loops. A worker is replaced if the pickled stream differs.

**Fix for samplers.** A new loop or epoch iterates a sampler again if its pickled form differs, or takes over 0.5 s of CPU time. That
costs one reading of the pass's indexes. Persistent workers restart only if the first 16 items differ: the model tester `hook-check`
found that the pickled form restarted them after each `set_epoch()`. They miss a change of later items alone. Without workers, a sampler whose length has changed continues as
before: reading its earlier passes again would move their boundaries.

**Open for streams.** The same test in the loader's own process cannot tell this from a harmless change, such as the usual `set_epoch()` call
before each loop. Every group would then read the whole pass again at each epoch, while the job waits.

**Failed attempt.** 8a82878 compared a digest without generators, the values of `set_epoch` and the stream's own progress, for streams and for
persistent workers. It was withdrawn after the model tester `loader-check` had found three regressions. A stream whose transform was a
DataModule's method was read again from its start in each epoch. Appending a shard to a shuffled stream repeated a fifth of the samples.
An unchanged sampler over 300,000 tensors exceeded the digest's time limit, and restarted its workers in each loop.

**Tests.** `test_each_epoch_draws_with_the_current_weights` and an expected failure in `tests/torch_adapter/test_loaders_per_epoch.py`.

The model tester `callback-check` found that the comparison for persistent workers reset the program's sampler to epoch 0, and reseeded
its generator. It now restores both. Test: `test_persistent_workers_leave_the_programs_epoch_and_generator`.
A wrapper that forwards `set_epoch` to an attribute not named `sampler` still leaves that one at epoch 0, and a change that spares epoch 0
is missed. A deep copy would copy the dataset. The comparison stays, since ignoring new weights was worse.

**Later decision, which closes the open case and its expected failure.** Every source is now read again at a new loop or epoch unless its pickled form is equal, or it declares `is_mutable = False`. Only a stream's persistent worker keeps its copy. The cost is one reading of the current pass; earlier passes are no longer read for the window.

# Lightning's `training_step` got no container around its batch

**Found by.** The model tester of the connectors (wrong-11).

**Symptom.** With `[loader]` as the training data, `batch[0]` was one row, and each step trained on one sample of eight.

**Cause.** `FitDriver.__next__` replaces the `CombinedLoader`'s iteration, and omitted its `tree_unflatten`.

**Fix.** It applies the `CombinedLoader`'s structure.

**Cost.** 0.35 µs per batch.

**Test.** `test_batch_has_the_container_of_its_loader`.

# Loader workers and DataLoader subclasses did not behave as in torch

**Found by.** The model tester `frameworks`.

**Symptom.** A dataset attribute that changed at each epoch never reached the workers: the samples summed to 200
instead of 500. The `__iter__` of a subclass was never called.

**Cause.** The loader's one iterator made every worker persistent. A DataLoader is only read for its options.

**Fix.** Unless `persistent_workers` is set, each `iter_batches` call and each framework epoch starts new workers.
Workers report where passes begin, so that their successors do not read a stream from its first pass. A subclass
that overrides the iteration is refused, since batches are loaded by index.

**Cost.** A worker start per epoch, as in torch. A stream with a worker reads up to one pass again.

**Test.** `test_workers_see_a_changed_dataset_as_in_a_data_loader` and the two tests after it in
`tests/torch_adapter/test_data_sources.py`.

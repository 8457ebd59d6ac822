# A dataset that grew was trained on its first length

**Found by.** The model tester `adapter-programs`.

**Symptom.** A curriculum had 16, 32 and 48 samples in three loops on one loader. The job saw 16 in each, and exited with 0.

**Cause.** `create_loader` read the length once.

**Fix.** Each load compares it, unless a sampler chooses the indexes. The error is an `unsaved change`, since a restarted process may
not repeat the change. Following the length instead would give a pending batch index other samples in each group.

**Cost.** One `len(dataset)` per batch. Such a program must create a loader per length.

**Test.** `test_dataset_with_a_new_length_needs_a_new_loader` in `tests/torch_adapter/test_loaders_per_epoch.py`.

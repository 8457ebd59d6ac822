# A `BatchSampler` as `sampler` crashed the loader

**Found by.** The model tester `clients`.

**Symptom.** `DataLoader(subset, sampler=BatchSampler(...), batch_size=None)` raised a TypeError.

**Cause.** `__getitems__` was called without automatic batching, unlike in torch.

**Fix.** It is used only with batching.

**Test.** `tests/torch_adapter/test_data_sources.py`.

# Another `micro_batch_count` repeated or skipped samples

**Found by.** The model tester `clients`.

**Symptom.** A second loader with 2 micro-batches instead of 4 repeated 160 of 480 samples.

**Cause.** The check of consecutive loaders compared `batch_size` alone.

**Fix.** It compares the samples per step.

**Test.** `tests/torch_adapter/test_data_sources.py`.

# `TokenDataset` trained on the headers of appended arrays

**Found by.** The model tester `clients`.

**Symptom.** 348 of 960 tokens were header bytes.

**Cause.** The token count of a `.npy` file came from its size.

**Fix.** A file with bytes after its first array is refused.

**Test.** `tests/torch_adapter/test_data_sources.py`.

# An update log of 0.3.0 with a NaN in bfloat16 did not replay

**Found by.** The model that wrote the native Adam step.

**Cause.** torch's scalar loop and the native step give a NaN different bits, so the checksum differed.

**Fix.** An update from before 0.4.0, which has no proposal, is replayed with torch's Adam.

**Test.** `test_update_from_before_the_native_adam_replays_with_its_nan_encoding` in `tests/torch_adapter/test_extreme_values.py`.

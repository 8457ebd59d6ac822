# Integer buffers were averaged, and buffers hid outliers

**Found by.** The model testers `regressions` and `clients`.

**Symptom.** The ids 10 and 9000 became 4505. Beside a token counter, a gradient of 3e10 times the others' was
saved.

**Cause.** All buffers travelled as plain floats of the gradient.

**Fix.** Integer and boolean buffers travel as byte strings, of which the update keeps the lowest changing group's,
as DDP keeps rank 0's. Float buffers are scaled by 2^-200 in transit.

**Cost.** A counter has one group's increments instead of their rounded mean. A finite outlier in a buffer is not
rejected, and float64 values below 1e-247 lose precision.

**Test.** `tests/torch_adapter/test_buffer_reduction.py`.

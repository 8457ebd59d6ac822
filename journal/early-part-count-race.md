# The count of early gradient parts depended on scheduling

**Found by.** A test run under load.

**Symptom.** `test_weights_equal_a_plain_loop` counted one early part instead of two.

**Cause.** The test read the first layer's gradient on the copying thread, which the backward pass may overtake.

**Fix.** In the test's worker, the backward pass waits for each copy. The expected counts are unchanged.

**Cost.** This test no longer overlaps a copy with the backward pass.

**Test.** `tests/torch_adapter/test_parallel_backward.py`.

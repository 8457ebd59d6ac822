# A GradScaler stalled the job

The model tester `clients` found two stalls. Under bfloat16 the scale grew until the core rejected finite
gradients, which the scaler did not count as overflows. And a rank with an overflow dropped its gradients
before the collective that reduces partial ones.

A scaled value above 1e20 is now an overflow, which leaves room for the largest weight. Gradients are
redistributed before the test.

Tests: `tests/torch_adapter/test_extreme_values.py`, `tests/torch_adapter/test_sharded_arithmetic.py`.

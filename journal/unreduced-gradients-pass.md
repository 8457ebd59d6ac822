# Unreduced gradients of unsharded parameters passed the check

The model tester `known` listed this documented limit: only norms were compared, within 1%. The ranks now also
compare 61 column sums, within 1e-5 of the norm. That costs a float64 copy of those gradients.

Test: `tests/torch_adapter/test_sharded_arithmetic.py`.

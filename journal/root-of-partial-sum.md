# The root of a partial sum was the sum of the roots

The model tester `clients` normalized sharded columns in a step hook, and got norms of 0.71. The adapter's
exact square root worked on each rank's summand. It now leaves partial DTensors to torch. A log of such a hook
has the wrong results, and no longer replays.

Test: `tests/torch_adapter/test_sharded_arithmetic.py`.

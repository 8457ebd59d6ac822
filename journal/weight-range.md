# Zero and tiny weights, and weighted 8-bit floats

The model testers `storage` and `clients` found that a weight of 5e-42 saved NaN, that weights of 0 gave a
mean of 0, and that 8-bit floats raised `TypeError`. Gradients are multiplied by their weight and divided by
the mean weight in their own dtype.

Positive weights below 1e-12 are now refused, and 8-bit floats are widened. Weight 0 is sent as 2^-80, because
no contributor knows the others' weights before the all-reduce. Its values above 2^24 are dropped, so it adds
at most 2^-56 to a sum.

Test: `tests/member/test_weights.py`.

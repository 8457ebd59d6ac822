# The error of int4 and int2 did not cancel

The model tester `storage` found that small elements of mostly zero units summed to 3.3 and 9.8 times their
value. The rotation of such a unit has few distinct magnitudes, so the nearest level has the same error in
every step. `int2` also miscounted small contributions, since its stochastic rounding clipped at the outermost
levels.

Mostly zero units, their sums and uneven sums are now rounded stochastically, between levels that enclose all
values. A negative scale marks them. Decoding is unchanged, so stored updates replay. The cost is noise: the
error of an `int2` sum of two equal normal gradients grows from 52% to 58%, and that of uneven ones to at most
82%.

A first criterion, the share of the largest value, missed units with five or more equal values. Dense units of
few magnitudes were biased too: a value of 0.1 beside 62 values of 1 counted 3 times with `int4`. They are found by their
moments, or by pairs of equal magnitudes. Their error grows from 11% to 16% with `int4`, and from 40% to 80% with `int2`.
Stochastic rounding of all units would add that noise to every job.

Test: `tests/state/test_quantization_bias.py`.

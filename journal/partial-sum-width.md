# Row sums of `int2` have four bits

**Problem.** With 17 groups and weights of 1 to 3, the error of an `int2` mean was 119%, against a documented 82%. Above 16 groups,
each row's sum was rounded to two bits. Uneven operands make that rounding stochastic, and stochastic operands make the mean's stochastic too.

**Fix.** Row sums use `int4` units, which have the same rotation. Contributions, means and decoding are unchanged, so stored updates replay.
Eight bits were not tried: four already come within 2 points of the single-level error, 52%.

The errors are for 65,536 independent normal values. The bytes are those that the plans send per member and unit.

| Groups | Equal weights, before | After | Weights 1 to 3, before | After | Bytes before | After |
|---|---|---|---|---|---|---|
| 16 | 52% | 52% | 82% | 82% | 33.8 | 33.8 |
| 17 | 66% | 54% | 119% | 53% | 33.9 | 36.7 |
| 64 | 66% | 54% | 123% | 54% | 35.4 | 37.2 |
| 256 | 67% | 54% | 124% | 54% | 35.9 | 36.8 |

From 17 to 256 groups, `int4` has 18% and `int8` 1.5% with either weights, as documented, so both keep their width.

# Quantizing a sum that one contribution dominates

## Problem

The independent promise check projected each decoded mean on each contributor's gradient. With `int2` and
uneven weights, the small contributors were missing. All operands share one rotation, so the largest lies on
the levels of the sum, and rounding to the nearest level restores it. That error does not cancel over the
steps. The tests had only operands of equal magnitude.

## Options

The figure is the least-squares coefficient of the smaller of two normal gradients of 2¹⁹ values. It should be 1.

| Value, ratio of magnitudes | Nearest level | Stochastic rounding | Error of the sum, before and after |
|---|---|---|---|
| `int4`, 8 | 0.88 | 0.99 | 14%, 17% |
| `int4`, 20 | 0.04 | 0.99 | 12%, 15% |
| `int2`, 2 | 1.02 | 0.94 | 48%, 54% |
| `int2`, 4 | 0.09 | 0.88 | 45%, 54% |
| `int2`, 20 | 0.01 | 0.74 | 37%, 42% |

The sum now rounds stochastically in those units where the other operands add less than half a level.
Other units keep their bytes, and decoding is unchanged. In three alternating runs on a loaded machine, the
check added 1 to 30% to a sum of 8 operands, while the unchanged `int8` sum varied by as much.

`int2` keeps a bias, since half of its levels are outermost ones, which cannot round outwards. Two
operands with a ratio of 1.3 still round to the nearest level, and count 1.05 and 0.91. A second
rotation for the mean should remove it, but would add a transform to every decoding. It was not tried.

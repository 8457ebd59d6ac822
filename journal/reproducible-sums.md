# Sums that ignore their order

**Problem.** With a fixed global batch a fault changes only the lists, but a float sum depends on them.

| Option | Outcome |
|---|---|
| A fixed reduction tree over the batches | Not built. A survivor's additions are scattered leaves, so it would send several partial sums. |
| One integer per value, with an exponent from the previous update | Not built. It halves the traffic, but needs a second all-reduce whenever a gradient grows past its headroom. |
| Bins: 64 values share an exponent that is a multiple of 18, and have two 32-bit digits each | Chosen. A merge never carries, so it is associative. |

The shared exponent would ruin metric rows and buffers, whose neighbors differ by many orders of magnitude. Each float64 value therefore has
its own bin and four digits. A binned tensor travels under a reserved name with its dtype and shape, so the manifest format is unchanged, and the
mean is a view of the update.

**Quarantine.** It would make the result depend on faults, since three crashes on a good batch look like a bad one. A reproducible job
stalls instead.

**Result.** The example's 80 steps gave one digest on 4 groups, through two kills, a lost disk and the loss of all processes, and through a
resize from 3 to 6. On one loaded Xeon core, adding a float32 gradient took 1.5 ns per value, against 0.6 ns for `numpy.add`, and the mean of
four operands took 2.4 ns. Finding the magnitude with `max(axis=1)` took 3.4 ns, more than either, and now reduces the selected rows at once.

**Tests.** `tests/state/test_bins.py`, `tests/member/test_reproducible.py` and `tests/torch_adapter/test_fixed_batch.py`.

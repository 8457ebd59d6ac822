# Big-endian gradients crashed with a weight or `--reproducible`

**Found by.** The model tester `dataplane` (program-4).

**Symptom.** The member raised `TypeError` or `KeyError` before step 1.

**Cause.** The scaling and the sum of a list passed the foreign dtype to routines for native ones.

**Fix.** Both convert to the native byte order. A conversion of every submission would cost a loop over all tensors, and change the layout of stored jobs.

**Test.** `test_big_endian_gradient_trains` in `tests/member/test_weights.py`.

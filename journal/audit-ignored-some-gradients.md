# The audit ignored unweighted gradients, and the arrays of a whole list

**Found by** a model tester (wrong-2). With `weighted=["weights"]`, a group whose `bias` gradient was always wrong passed every audit.

**Cause.** `weighted` also selected the digested gradients, which only the PyTorch adapter needs, for its buffers and flags.
With `accumulate=True`, the arrays of `submit_gradients` were never digested.

**Fix.** The NumPy interface digests all numbers but metrics, and only the adapter, whose unweighted arrays are no gradients, still limits the digest. The arrays of `submit_gradients` may depend on the list,
while the comparing group computes only one batch of it. The audited batch is therefore a Step of its own, and the rest of the list follows as a second Step.

**Cost.** An audited step of such a loop is yielded twice, and hashes the additional arrays once.

**Test.** `test_audit_compares_unweighted_and_common_gradients` in `tests/member/test_accumulation.py` failed without the fix.

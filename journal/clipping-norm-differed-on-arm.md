# The clipping norm differed on Arm

**Found by.** The model tester of the native code, under emulation: 25493.146362 against 25493.145996.

**Cause.** `_sum_squares` used NumPy's `einsum`, which fuses its multiplications on Arm and not on x86-64.

**Fix.** `sum_row_squares` is native, and is compiled without contraction. It has einsum's order on x86-64: vectors of 16 bytes, blocks of four from last to first, and a pairwise sum of the lanes.
My first model of that order was wrong above 8,192 elements, where einsum adds the sums of its buffers. Only an overflow reaches that case. On Arm, new norms can differ from 0.6.0's in their last bits.

**Evidence.** With NumPy 2.4.6 on x86-64, 3,000 random inputs had equal bits. A task of 2^21 floats took 0.26, 0.27 and 0.23 ms, alternating with einsum's 0.28, 0.27 and 0.24 ms, on one core. **It has not run on Arm.**

**Test.** `test_norm_bits.py`. It has fixed bits for every architecture, and compares with the old formula on x86-64.

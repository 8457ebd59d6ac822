# A process that `apply_update` forked read zero gradients

**Found by.** The model tester `tester-core`, with a `multiprocessing.Pool`. All groups agreed on a state that never trained.

**Cause.** Buffers from 256 KiB on have `MADV_WIPEONFORK`, so that a data loader's fork does not make them copy-on-write. The callbacks' arguments are views of such buffers.

**Fix.** A fork handler lifts that advice during a fork that happens while `apply_update` or `compute_summand` runs. A step without a fork makes no system call.
A `fork` from native code runs no Python handler, and its child still reads zeros. Two calls of `madvise` per buffer in every step would cover that too, and were not built.

**Test.** `test_process_that_the_update_forks_reads_the_gradients` failed without the fix.

# A process that `apply_update` forked read zero gradients

**Found by.** The model tester `tester-core`, with a `multiprocessing.Pool`. All groups agreed on a state that never trained.

**Cause.** Buffers from 256 KiB on have `MADV_WIPEONFORK`, so that a data loader's fork does not make them copy-on-write. The callbacks' arguments are views of such buffers.

**Fix.** A fork handler lifts that advice during a fork that happens while `apply_update` or `compute_summand` runs. A step without a fork makes no system call.

A native `fork` or `clone` runs no Python handler. The mappings of a callback's arguments therefore lack the advice for the whole call, which takes two calls of `madvise` per mapping.
`MADV_DONTFORK` would turn the zeros into a crash, but a forked worker would later unmap an address range that it may have reused. `pthread_atfork` misses `clone`.
A native child still reads zeros from views of an earlier call's gradients, if the program has kept them.

**Cost.** In a job of one member, which applies each update twice, the calls took 0.13, 0.12 and 0.55 ms per step with updates of 256 KiB, 16 MiB and 64 MiB (two runs, four cores, load average about 80).
A callback with 5,000 tensors spends 0.5 ms on finding their mappings, and one with a small update 5 µs. Whole steps were too noisy to resolve that. These are medians in ms of three alternating runs:

| Update | 0.6.0 | This commit | One process, without and with the advice |
|---|---|---|---|
| 256 KiB | 6.1, 10.8, 6.3 | 8.9, 4.8, 10.1 | 5.5 and 5.3, 8.2 and 8.4, 10.0 and 9.5 |
| 16 MiB | 22, 22, 19 | 32, 26, 24 | 26 and 27, 28 and 35, 27 and 31 |
| 5,000 tensors | 56, 48, 36 | 55, 56, 53 | 47 and 48, 41 and 69, 57 and 43 |

The step of 16 MiB was slower in all six comparisons, by more than the calls explain. Three more in one process, at a load average of about 50, gave 21 and 23, 23 and 22, and 28 and 27 ms. No idle machine was available.

**Tests.** `test_process_that_the_update_forks_reads_the_gradients` and `test_native_child_of_the_update_reads_the_gradients` failed without their fixes.

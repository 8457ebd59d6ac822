# Hashing inside Adam and the gradient copy

## Problem

A trace of three groups of 2.5 GB on 4 cores each showed the training thread in these passes: Adam 0.14 s,
the state's digests 0.12 s and its [parity](single-write-undone.md) 0.13 s. One core reads about 10 GB/s from
memory, and XXH3 does 44 to 52 GB/s from the cache, so only fewer reads help.

## Design

The `xxhash` package cannot be called from a C loop, and calls from Python on cache-sized tiles would
hand over the GIL every few microseconds. So `xxh3.h` implements XXH3 for long inputs, and the tests compare it with the
package for every length up to 3,200 bytes, on three instruction sets. No stored digest changes.

A streaming hash inside Adam does not work: the chunks of a parameter and its moments start at different elements, and half
of them span two tensors. But XXH3's sum over a block of 1 KiB does not depend on its accumulators. Adam stores those sums, 1/16 of
the state, and the later hash chains them and reads only the blocks that have none. An optimizer with a hook, a wrapper or a
container records nothing, since that code may write after the hash.

## Each change by itself

CPU ms for a state of 1.26 GB on 4 threads of a shared Xeon; medians of 9 steps, in three alternating runs unless there is one figure.

| Version | Adam | Digests and parity | Verification |
|---|---|---|---|
| Before | 171, 178, 200 | 337, 326, 375 | 159, 145, 176 |
| Parity inside the native hash | unchanged | 123, 169, 136 | 114, 143, 125 |
| And block sums in Adam, first build | 285, 287, 336 | 22, 23, 28 | 106, 108, 131 |
| The same without `restrict`, in one process with the unfused kernel | 201 against 193 | 23 against 132 | |

The gradient's copy, range check and checksum ran at 2.4 to 2.6 GB/s per core as four passes over blocks of 4 MiB. One loop
reaches 5.2 to 5.3, and a plain `memcpy` 8.5.

## What failed

- **The first fused build was hardly faster in sum than separate passes.** With `restrict`, GCC reloaded the gradient after a
  store to an array with the same page offset. `#pragma GCC ivdep` keeps the loads first. The old kernel had the good order by chance.
- **The divider seemed to be the limit,** since the samples fell on the square root and the divisions. A division by the bias
  correction through two fused multiply-adds gained nothing: 171 to 186 ms against 148 to 160.
- **Staggered page offsets** seemed to make the kernel three times faster in one run. A repeat showed that to be the machine's noise.
- Tiles of 256 bytes to 64 KiB, a lag of one block and other prefetch distances were all equal or slower than 1 KiB.

## What remains

The verification after each computation still reads the whole state (0.06 s of the step), and the PyTorch adapter reads
the streamed gradients again to find late changes (0.035 s). Verifying the moments inside the next Adam would remove two thirds of the
first, but would report a write of the loop only after the all-reduce. The seal reads an update twice, off the critical path.

# A full-size step is limited by memory traffic

## Problem

With data on tmpfs, a step took 1.06 to 1.15 times DDP's at 2.5 GB, and 2.4 times in one run at 4 GB. Unless stated otherwise, traces
are from 3 groups of 4 cores on an idle AMD EPYC virtual machine, and CPU profiles from an Intel one.

## The slow run at 4 GB

It was the virtual machine's first touch of its memory. The same job ran twice in a new machine, and its free memory never fell below 39 GB:

| | First run | Second run |
|---|---|---|
| Mapping the saved copy | 3.7 s | 0.32 s |
| Writing one update to tmpfs | 1.1 to 5.5 s | 0.66 to 0.91 s |
| Step | 5.7 to 7.9 s | 3.0 to 3.7 s |

The log on tmpfs takes 4 GB of new pages in each step, so it keeps reaching pages that the host has not mapped yet. DDP allocates nothing after its start.
My first guess was that memory ran out, since such a job takes 85 GB after 7 steps. That did happen, but only on a shared machine.
The measurements now touch the memory first.

## Where the time goes

Between two computations at 2.5 GB, a member spent 44 ms on finding late changes of its gradient, 129 ms on verifying the state, 36 ms
waiting for the slowest group, and 250 ms in Adam and the hash. These passes move 1, 3 and 7 gradients, at 57 to 75 GB/s for all
members together. That is the rate of the memory, so `full_size.py` now reports it as a roofline. DDP needs only Adam's 7.

At 4 GB, the save and the all-reduce also compete with the backward pass, which took 1.7 s instead of 1.33 s. In a profile of a whole
job, `memcpy` had 14% of the samples and the `xxhash` library 13%, against 10% for Adam.

## Each change by itself

| Change | Before | After |
|---|---|---|
| Non-temporal stores with a prefetch in the save: GB/s on one Intel core | 5.2, 5.5, 5.2 | 9.9, 10.0, 10.3 |
| The same in a job: median save of 2.5 GB; of 4 GB | 386; 764 ms | 180; 440 ms |
| Our XXH3 loop instead of the library's: GB/s from memory on one Intel core | 11.2, 10.0, 9.9 | 13.3, 14.4, 15.4 |
| The seal verifies results while their chunks are cached: 2.5 GB; 4 GB, one run, with the previous row | 102; 134 ms | 85; 131 ms |
| The watchdog starts before the saved copy is mapped: wait for it | 162 to 218 ms | 0 ms |
| Block sums in pages on the heap: peak memory in shards | 3.45, 3.46 | 3.41 |
| Not streaming tensors of 64 to 256 KiB singly: step of a small transformer on Intel, with no streaming at all as the bound | 40.9 ms | 34.1 ms |

The comment in the save claimed that `memcpy` bypasses the cache. glibc does so only for a copy of about the size of the last-level
cache, and the save copies one tensor at a time. Without the prefetch, non-temporal stores reached 6 to 8 GB/s. With AVX2 they reached
11.4, which was not worth a second code path.

The all-reduce did not change: 616, 558 and 620 ms before, and 626, 560 and 571 ms after, for 1 GiB on Intel. On AMD, the only
alternating pair had 698 ms before and 827 ms after. Later runs had 798 to 941 ms, and earlier ones 745 to 895 ms, so that pair is probably noise.

FSDP2's DTensors had never used the native Adam. Their float32 shards now do. bfloat16 shards do not, since the bits of a NaN
depend on torch's loop, and logged updates must replay.

## All changes together

Three alternating runs on the idle machine:

| | Before | After |
|---|---|---|
| Step at 2.5 GB, s | 2.51, 2.52, 2.47 | 2.49, 2.44, 2.55 |
| Step at 4 GB, s | 3.28, 3.28, 3.41 | 3.30, 2.84, 2.85 |
| Start at 2.5 GB, s | 5.5, 5.3, 4.9 | 5.3, 5.5, 5.4 |
| Peak memory at 2.5 GB, shards | 3.47, 3.52, 3.47 | 3.42, 3.41, 3.42 |

**Neither the step at 2.5 GB nor the start shows a gain.** The save was never on that step's critical path. The start's ratio fell because the memory was touched first.
In single pairs on Intel, the large FSDP2 model went from 3.89 to 3.52 s, and the small transformer from 37.7 to 38.2 ms. So parts of 1 MiB
did not realize the bound above. The large transformer had 1.59 s before and 1.66 s after, in single runs.

## What failed

- **Block sums as one array on the heap** saved nothing. A local variable still referenced the streamed gradients. Without it, a heap with
  441 MiB free still had no contiguous 43 MiB. Pages of 512 KiB fit.
- **`OMP_WAIT_POLICY=passive`** took the small transformer from 38.3 to 34.7 ms, but a large one from 1.66 to 1.95 s. `GOMP_SPINCOUNT=10000` gave 40.4 ms.
- **Scheduler slices of 0.1 ms** for the helper threads gave 38.0 ms against 40.9, and 32.5 against 34.1 without streaming, in single runs. That
  needs Linux 6.12 and a raw system call, and was not built. The default switch interval gave 40.7 ms.
- **No streaming at all** made the large transformer slower: 1.79 s against 1.66 s.

## Not built

Verifying the moments inside the next Adam would save 2 of the 11 gradients, or 3% of the step. But a gradient that had read a corrupt moment
would then already be in the mean. Dropping the search for late changes would save 1, and would miss writes through `data`.
Both are needed to come near 1.02, and both give up a guarantee.

The small model's remaining cost is a flat profile of checks, 24 tensors' Python calls and the messages of one all-reduce, about 18 ms per step.

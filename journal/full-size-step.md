# Where a full-size step's time goes

## Problem

With 3 groups of 4 GB on 12 cores and the data on tmpfs, a step took 1.15 to 1.30 times DDP's, and 1.10 to 1.22 rooflines. The roofline is the
computation plus 11 gradients of [memory traffic](memory-traffic.md) at the measured rate. *AMD* is an idle virtual machine, whose 12 cores reached 55 to 86 GB/s,
depending on the host's other tenants. *Intel* is one whose other 20 cores were loaded.

## The trace

Timers around each phase, and each thread's `schedstat`, before any change. The cells are medians over the members and steps 3 to 6 of one run, in ms from the step's start.

| Phase at 4 GB | AMD: start, duration (longest) | Intel | Traffic in gradients |
|---|---|---|---|
| Seal of the previous update | 0, 170 (218) | 0, 105 (140) | 1 |
| Its write, on one core | 164, 644 (726) | 105, 783 (873) | 3 |
| Backward pass, ideally 667 and 1,333 | 677, 1,559 (2,164) | 684, 1,366 (1,901) | 2 |
| Save, which waits for the commit | 849, 759 (865) | 916, 509 (708) | 6 |
| Gradient copy and all-reduce, until the last large sum | 703, 2,366 | 706, 1,565 | About 13 |
| Search for late changes | 2,708, 114 (173) | 2,150, 71 (87) | 1 |
| Verification | 2,836, 290 (467) | 2,225, 152 (196) | 3 |
| Wait for the slowest group | 3,116, 138 | 2,373, 22 | |
| Adam with block sums | 3,255, 552 (678) | 2,396, 285 (374) | 7 |
| Chaining the block sums | 3,768, 35 (58) | 2,676, 34 (41) | |
| Step; its roofline; DDP's | 3,761; 2,718; 2,528 | 2,710; 2,428; 2,798 | About 36 |

| Threads, per member and step | AMD: CPU ms, ms in the run queue | Intel |
|---|---|---|
| Training | 898, 632 | 514, 491 |
| Copies and hashes | 3,660, 1,798 | 2,210, 1,084 |
| 8 lanes | 3,611, 4,292 | 2,339, 2,841 |
| State | 420, 362 | 270, 179 |
| Seal and write | 762, 9 | 865, 10 |
| Event loop | 70, 207 | 26, 104 |

The traffic is counted from the code. The save, the backward pass and the all-reduce move about 21 gradients within 1.33 s, which needs 63 GB/s for three members. AMD's memory
has about that rate, so the gradient's copy falls behind and the serial passes start late. The last member is last because of that backlog. In a profile, the XXH3 loop had the most samples.

The trace also showed a flaw of the benchmark. On tmpfs, allocating the disk's reserve takes 4 CPU seconds at 2.5 GB, and lasts until step 4. The measured steps were 3 to 6.
They are now 5 to 8, and the earlier ones are printed too.

## Each change by itself

| Change | Before | After |
|---|---|---|
| `SO_RCVLOWAT` within a frame: CPU ms for 512 MiB among 4 groups behind links of 5 Gbit/s, Intel, at equal time | 1,934, 1,926, 1,909 | 1,116, 1,108, 1,093 |
| The same on loopback, AMD | 1,201, 1,279, 1,090 | 1,139, 1,129, 1,068 |
| The gradient is copied in the ranges of the last all-reduce's frames, whose hashes then verify it: gradients read again | 1 | 0 |
| That copy bypasses the cache, with a vectorized scramble: GB/s on one Intel core | 5.1, 5.2 | 6.5 to 7.8 |
| Non-temporal stores of 64 bytes instead of 16: GB/s on one Intel core | 8.7, 8.9 | 10.8, 10.9 |
| Adam prefetches each line: ms for 256 MiB on one Intel core | 131, 131, 126 | 114, 112, 110 |
| The same on AMD | 204, 159, 185 | 193, 156, 182 |
| Block sums are chained in runs: ms for 768 MiB on one AMD core | 14.9, 11.7, 15.5 | 5.7, 5.3, 5.5 |
| The write starts beside the seal: start of the save in ms, at a third of the size on AMD, with the other changes | 287, 293, 266 | 261, 261, 243 |

Over loopback a frame arrives in large parts, so no earlier profile showed the first row. Behind a link, each packet woke a lane, which took the GIL for the poll and for the read.
The threshold was afterwards limited to the bytes that the flow has received in the current tick, since it also enlarges the receive window. The rows predate that limit.
With it, the first row's case took 1,333, 1,370 and 1,364 ms against the earlier version's 1,932, 1,894 and 1,917, probably since the threshold grows anew after each tick.
Paced flows do not use the threshold.

## All changes together

Three alternating runs on AMD:

| | Before | After |
|---|---|---|
| A third of the size and of the computation: step, ms | 1,219, 1,167, 1,120 | 1,093, 1,112, 1,146 |
| The lanes' CPU ms there | 1,152, 1,104, 1,078 | 977, 987, 996 |
| 4 GB, steps 5 to 8, s | 3.46, 2.62, 2.88 | 3.19, 2.74, 2.96 |
| Peak memory at 4 GB, shards | 3.34, 3.36, 3.36 | 3.37, 3.38, 3.37 |

**A gain in the step at 4 GB is not shown.** The step follows the host's memory rate: it took 3.19, 2.96 and 2.74 s at 58, 69 and 86 GB/s. That variation exceeds the
2 to 3 gradients of 36 that the changes remove. The peak grew by about 80 MB, and the cause was not found; the later version also has unrelated changes.

## What failed

Steps at a third of the size, in ms. The default took 1,093, 1,112 and 1,146 on AMD, and 896 in one run on Intel.

| Option | AMD | Intel |
|---|---|---|
| Lanes with `SCHED_BATCH` | 1,069, 1,184, 1,173 | |
| Lanes at nice 10 | | 891 |
| A switch interval of 2 ms | 956, 1,213, 1,087 | 975 |
| 4 lanes | 1,098, 921, 1,401 on a contended host | 895 |
| The gradient's copy on one thread | | 965 |
| That copy and the save on two threads each | | 939 |

I had expected the run queues to be the cause, but no priority changes the bytes that must move. On one Intel core, a read of huge pages was at most a tenth faster,
and 4 or 8 interleaved streams were no faster than one with a prefetch, at 13 GB/s.

## A disk as the limit

`full_size.py --steps 6 --state-gb 1.25 --compute-seconds 0.1` writes 1.26 GB per step. Steps 5 and 6 took 0.77 to 0.92 s, where probes after the jobs needed 0.55 to 0.74 s.
The disk idles from a commit until the next apply, since the results need the buffer of the previous update. From step 8 on, each step of all three runs took 2.9 to 3.1 s. That is the write time at 400 MiB/s,
so the virtual disk had probably used up a burst allowance. No probe ran in that phase.

## What stands in the way

- **Memory traffic.** DDP has 7 serial gradients and this design 11. At 70 GB/s, the other 4 alone are 9% of DDP's step at 4 GB, and 6% at 2.5 GB. Removing them [gives up a guarantee](memory-traffic.md#not-built).
- **The save** is 6 of the 21 gradients beside the backward pass. It must follow the commit, and so the write, which takes the whole forward pass on tmpfs.
- **The all-reduce** equals the C prototype on AMD. On Intel it needs 1.2 to 1.3 times the prototype's CPU time. The prototype sums each operand from the cache, whereas we keep all operands
  for the [crash repair](crash-repair.md) and hash them on both sides. `vmsplice` would save the kernel's zeroing and one copy, but a sender over loopback cannot tell when its buffer is free again. It was not built.

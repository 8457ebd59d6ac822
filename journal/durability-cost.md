# The cost of durability per step

`benchmarks/durability_cost.py` runs one real job that changes its variant every 32 steps, three
times each. Every block has a checkpoint, four times the default frequency. All members share one
virtual disk. The figures are the mean step time in ms of each block.

On an otherwise idle machine, with 200 ms of compute:

| Job | Default | No writes | Difference |
|---|---|---|---|
| 4 groups, 256 MiB, 16 MiB gradient | 285, 277, 277 | 270, 274, 266 | +10 |
| 8 groups, the same sizes | 280, 280, 279 | 277, 282, 275 | +2 |
| 32 groups, 64 MiB, 4 MiB gradient | 248, 249, 247 | 248, 249, 249 | -1 |

The earlier runs below shared the machine: a step took 350 to 550 ms, so differences below about
40 ms are noise.

| 200 ms of compute | Load | Default | No writes | Difference | Update write, p50; p99 |
|---|---|---|---|---|---|
| 4 groups, 256 MiB, 16 MiB gradient | 93 | 396, 374, 390 | 460, 466, 382 | -49 | 24; 77 |
| | 202 | 397, 385, 449 | 372, 409, 375 | +25 | 24; 79 |
| 8 groups, the same sizes | 91 | 411, 431, 400 | 351, 436, 396 | +20 | 21; 82 |
| | 229 | 491, 540, 590 | 526, 645, 502 | -18 | 29; 106 |
| 32 groups, 64 MiB, 4 MiB gradient | 92 | 392, 356, 353 | 370, 342, 345 | +15 | 12; 57 |
| | 292 | 457, 581, 506 | 456, 436, 513 | +47 | 17; 74 |

The write ends well within the next step's compute, so what remains is the CPU and memory bandwidth
that it takes from other members. Without compute, nothing hides it:

| Option, no compute | 8 groups, load 74 | 4 groups, load 296 | Update write at 8 groups, p50; p99 |
|---|---|---|---|
| No writes | 189, 262, 171 | 286, 334, 269 | - |
| Writes without syncs | 203, 219, 154 | 238, 300, 262 | 12; 37 |
| Default | 223, 315, 201 | 326, 282, 276 | 18; 99 |
| The training thread writes and syncs | 233, 239, 226 | 375, 365, 309 | - |
| A new file per update | 225, 214, 298 | 286, 353, 275 | 33; 113 |
| A checkpoint syncs only at its end | 240, 215, 324 | 260, 335, 312 | 20; 405 |

The step times do not separate the options, but the write times do: reusing files nearly halves the
median, and syncing a checkpoint every 4 MiB cuts the p99 to a quarter. Both stay. The first block,
whose slots are all new, now writes about as fast as later ones (20 against 18 ms; 87 against 34 ms
before the change below).

## The first write of each slot

A 6 MiB write to a new slot took 30 ms and to a reused one 5 ms. The guess was block allocation,
and the plan was to zero-fill slots ahead of time. Timing the write and the sync apart (60 files
each, p50, load 68) showed that the time goes into allocating page cache on this virtual machine:

| File | Buffered: write + sync | `O_DIRECT`: write + sync |
|---|---|---|
| New | 25.5 + 6.0 ms | 6.7 + 0.7 ms |
| After `fallocate` | 24.9 + 5.5 ms | 6.3 + 0.4 ms |
| Reused, not in the page cache | 25.0 + 4.3 ms | 5.1 + 0.4 ms |
| Reused, in the page cache | 1.3 + 3.4 ms | - |

With only 15 files, whose pages the guest had used before, a new buffered file took 7 ms. Stripes
of 1 MiB and more are now written with `O_DIRECT`, so the header is padded to 4 KiB. In two
consecutive runs each, `heal_transport.py disk --update-kib 16384 --sources 8`
gave: new slots 9.5 and 9.9 ms before, 4.9 and 4.5 ms after; reused 6.5 and 5.7
before, 3.1 and 3.7 after. The price is that a learner's older updates are read from the disk.
Checkpoints stay buffered, because learners copy them at once.

## Memory

`memory_churn.py --state-mib 256`, highest peak of any member, in shards beyond the interpreter,
the state and the user's gradient:

| Gradient | 3 groups, before | After |
|---|---|---|
| 1/7 | 2.53 | 2.26 |
| 1 | 5.96 | 4.03; 5.04 on a learner |

Two callbacks kept the previous update alive while the next was allocated, and the pool kept two
free buffers; both were changed together. Halving the recent updates to 1/8 of a shard lowered the
peak of the default run from 2.47 to 2.32 in its first minutes. The floor is the saved copy, the
retained gradient, the update and the pinned stripe, so a gradient as large as the state cannot
meet the target of 2.5.

The default run lasted an hour, on the code from before the callback and pool changes: 347 faults,
695 epochs, 6,575 steps and no violation. The two long-lived members peaked at 2.38 shards. Group 0's
median per 10 minutes went from 526 to 528 MiB, with 21 threads and 28 descriptors throughout and at
most 925 MiB on disk. The service grew from 42 to 44 MiB, for a reason that was not looked into.

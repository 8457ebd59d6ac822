# A crash repeats almost nothing

## Problem

A crash repeated the whole all-reduce, of duration T. `benchmarks/crash_stall.py` (8 groups, 24 MiB, 200 Mbit/s, T = 1.87 s)
measured a mean stall of 0.55 T in 0.5.0, growing linearly with the time of the crash.

## Design

[The model check](repair-and-early-operands-model.md) explains why survivors finish the attempt inside the closing epoch, and why
operands are reused by checksum. Three further choices:

| Choice | Rejected | Why |
|---|---|---|
| A repair pulls results over connections of its own. | Rerouting inside the running operation. | A rank whose operation has ended must still serve, and a pull knows nothing about topologies or encodings. It costs a handshake and about 0.1 s of idle links. |
| Strict priorities in one lane's queue. | Rotating each result's bytes over the peers. | Sending each block's first copy to a different peer has the same effect with unchanged frames. |
| The epoch record names the previous owners of the slices. | Slices by group number, in every step. | Absent groups would unbalance all steps instead of one. |

A single row splits a dead slice among all survivors. With two levels that would give a dead group's column 15 times as many frames at
256 groups, so whole slices rotate by block. Rows must not depend on the size of a rank's gradient, since tied weights need equal sums, so
the service decides on the inheritance for all ranks.

## Measurements

One shared 32-core machine with a load of 35 to 150, in network namespaces. Each run has 8 crashes, evenly spread over the step. Every saved
update equalled the mean of its stated contributors. The last five runs alternated.

| Version | Step, s | Mean stall | Maximum | Admission stall, mean, s |
|---|---|---|---|---|
| 0.5.0 | 1.96; 1.99; 1.95 | 0.54; 0.55; 0.55 T | 0.95; 0.91; 0.95 T | 1.28; 1.40; 1.48 |
| All changes | 1.96; 1.98; 1.95 | 0.12; 0.12; 0.12 T | 0.24; 0.26; 0.23 T | 0.47; 0.33; 0.35 |

About 0.19 s of each stall does not depend on the phase. The maximum is a crash just before the first copies have arrived.
Operand reuse alone accounts for the first five crashes of a run (0.17 to 0.50 s instead of 0.2 to 1.15 s), and the repair for the last three (0.01 to 0.31 s instead of 1.3 to 1.8 s).

| Other shape, one run each | Step, s | Stalls by phase, s |
|---|---|---|
| Backward pass of 1.8 s | 2.12 | 0.12, 0.28, 0.53, 0.65, 0.74, 1.04 |
| 4 groups of 2 ranks, which share a link | 1.68 | 0.07, 0.14, 0.21, 0.42, 0.66, 0.10 |
| 20 groups in two levels, 12 MiB, 100 Mbit/s | 2.08 | 0.19, 0.72, 0.56, 0.89, **5.22**, 0.36 |
| The same, with all survivors as sources, crashes from 0.6 to 0.85 T | 2.10 | 0.84, 1.32, 0.44, 0.58 |

That run with 5.22 s had no trace and a load above 100. [Two levels](two-level-crash-stall.md) has the later search for its cause.

With two levels the gain is smaller. Priorities are local, so a fast row gathers while a slow one still scatters. At 0.7 T two members lacked a
sum, and all gathered results were lost. Holding results back until a member's own sums are complete would bound that, but would idle the links
behind every slow backward pass, so it was not tried.

## Admissions: wrong guesses

The new order made admissions worse at first, 1.83 s instead of 1.28 s. The early scatter ran during the hold, took the learner's bandwidth,
and was then discarded by the new epoch.

| Change, in this order | Admission stalls, s |
|---|---|
| The admitted group owns no slice in its first step, so all operands are reused | 1.26, 1.33 |
| A learner adds streams from 25 ms of queueing behind an all-reduce, instead of 75 ms | 0.53, 0.74 |
| An early scatter counts as an all-reduce for that rule | 0.19 to 0.76 |

The first guess for the remainder was that a learner's prefetch starts too late, since results now leave in the second half. A trace showed that it hardly
prefetched at all. The all-reduce's pacing keeps the queues below 70 ms, so the old threshold was never reached, and the learner got 10 of its 25 MB/s.
The heal also fell from 17 s to 8 s.

## Not measured

More than 20 groups, links above 200 Mbit/s, gradients with 8 lanes and power losses. One run with 5 groups, unequal weights and `int8` stalled for 0.15 to 0.18 s, and its updates were within 0.2% of the weighted mean.

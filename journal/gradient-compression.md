# Gradient compression

Once the all-reduce outlasts the backward pass, only fewer bytes shorten a step. `r` below is the time
of a 16-bit all-reduce over that of the backward pass. docs/performance.md has the final figures.

## No residuals, and at most two levels

A residual is per-group state that a crash loses. Without one, and with a kill every 30 steps, `int4`
needed 0.98 to 1.01 times DDP's tokens and `int2` 1.00 to 1.06. PowerSGD of rank 16, with residuals and
no faults, needed 1.26 times or more.

Each requantization adds error. Relative error of the mean of independent normal gradients:

| | 8 groups, direct | Ring | 256 groups, two levels | Ring |
|---|---|---|---|---|
| `int8` | 0.012 | 0.020 | 0.015 | 0.097 |
| `int4` | 0.147 | 0.238 | 0.181 | 1.196 |
| `int2` | 0.527 | 0.834 | 0.655 | 1.663 |

## Blocks are sized by values

The first run of a real transformer was only 1.12 times faster than DDP. Machine load was the first
guess. A trace showed 0.17 to 0.38 s between the last backward pass and the next step, though the whole
all-reduce needs 0.17 s. The smallest block was 1 MiB, which at 4 bits held the entire model, so nothing
overlapped. With the minimum counted in decoded bytes, that gap fell to 0.05 s and the step from about
0.70 to 0.43 s, under both BBR and CUBIC. These were single runs on a loaded machine.

## The time to an equal loss misses its target

The target was 2 times sooner than DDP at r = 4, and with one core per group `int4` gave 1.49 to 1.67. Tokens are not the cause,
and kills add 3 to 5% to the step count. The step takes 0.51 to 0.53 s, with a backward pass of 0.16 to
0.18 s. With sleeping layers the step is 2.6 times shorter than DDP's.

- Wrong guess: the library's threads take the worker's only core. With a 2-core machine per group, at
  80 Mbit/s, the same losses took 267 to 291 s, against 265 to 276 s. DDP was not timed there.
- Likely: computations are uneven. The backward passes of those 24 machines ranged from 0.13 to 0.24 s.
  The link is sized by the median, but a compressed step waits for the slowest.
- Not separated: the cost of each removal and heal, and the remaining wait for the link. `int2` has
  steps of 0.41 to 0.49 s, so bytes still matter.

## The tail of a step

The *tail* is the time from the slowest group's backward pass to the next step. With 4 cores per group
at 72 Mbit/s it was 70 ms of 410. We suspected the codec, the norm and per-tensor Python work. A trace
gave 2 ms for decoding, 1 for the norm, 13 for the update, about 8 for packing and checksums, and the
rest for the link. The compressed all-reduce is as long as the backward pass, so it ends as late as it
starts, and the first of six blocks was ready after 50 to 60 ms.

Medians of 19 fault-free steps per run, at load averages of 35 to 50:

| Smallest block, decoded | Blocks in progress | Cores per group | Tail, ms | Library threads' CPU, ms | Step, ms |
|---|---|---|---|---|---|
| 1 MiB | 4 | 4 | 70, 72, 71, 74 | 81, 79, 70, 63 | 444, 401, 463, 428 |
| 512 KiB (chosen) | 4 | 4 | 45, 44, 54, 45 | 96, 89, 88, 91 | 398, 385, 617, 587 |
| 1 MiB | 16 | 4 | 70 | 75 | 464 |
| 512 KiB | 16 | 4 | 48 | 94 | 492 |
| 1 MiB | 4 | 1 | 48, 46, 47 | 87, 91, 82 | 599, 588, 506 |
| 512 KiB | 4 | 1 | 43, 45, 47 | 86, 84, 83 | 486, 504, 533 |

The steps of 617 and 587 ms had backward passes of 305 and 262 ms instead of 190, probably from other
load. So these runs show a shorter tail, but not a shorter step, and the two sizes were not compared on
an idle machine. A block costs about 3 ms of CPU for its 28 frames, spread over many functions, so we
went no smaller and left exact gradients alone.

On an idle machine with 4 cores per group, `int4` then reached DDP's loss after 260 steps 1.96, 1.98 and
2.08 times sooner. That is still a miss for two seeds.

What remains:

- A heal copies 22 MB over the same links. It lasts 12 to 14 steps, whose tails grow by 0.3 to 0.5 s in sum.
- An admitted group's first computation overlaps no all-reduce, since the program may still declare
  inputs. That step's tail is 175 to 225 ms. Forcing a warm-up removed it, but each heal took a step
  longer: 80 steps with 4 kills took 34.1 s against 34.3 s, in one run each. Not adopted.
- With 16 blocks in progress, the same run's tails summed to 6.6 s instead of 5.8 s. Not adopted.
- The benchmark flushes denormals, which disables the native Adam step. Torch's takes about 10 ms.
- The small parameters are 91 KB of exact values, which are sent last: 18 ms at this link's rate.

## Checking compressed histories

A tolerance cannot check the synthetic workload, whose update hashes the mean. The checker instead
quantizes each contribution itself. A level times a scale has at most 15 bits, and the scales are
similar, so float32 sums are exact in any order and only the rows of the plan matter. It shares the
codec with the members, so separate tests bound the codec's error.

In scenarios, `gradient_bytes` is the compressed size. Most have 8,000 bytes, which as float32 would be
too few values for compression.

## The suggestion

The step time less computation and update also counted checksums and commits. It suggested compression
for all three jobs tried on loopback. Leaders now report the time from the end of the computation to the
end of the all-reduce, and the service takes the minimum. With that, a floor of 50 ms and a rate limit of
250 MB/s instead of 1.25 GB/s, 2 of 90 statuses of those jobs had it, on an overloaded machine.

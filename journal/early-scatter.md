# The next all-reduce starts before the commit

## Problem

With 4 GB shards the backward pass began at 0.67 s, but the all-reduce waited until 1.47 s for the previous step's stripe and commit.
Gradients that were finished meanwhile were copied twice, since the only buffer still held the previous step's gradient.

## Options

| Option | Verdict |
|---|---|
| A second gradient buffer | Rejected: a third of a shard more, on top of the operands. |
| Overwrite the retained gradient once its step is applied | Chosen. Only a retry after the apply needs it, which then computes it again. A crash needs no retry, since the update is adopted. |
| An early operation that only fills the operand store, and a resumed one after the commit | Rejected: each step would lose its frames in flight, and hash the operands twice more. |
| One operation that gets its outputs at the commit | Chosen. The previous update keeps its buffer until then, and a `READY` frame tells each peer when results may follow. |

Below 8 MiB the commit is short, and the extra frames and commands would cost more than they gain.

## Measurements

`benchmarks/full_size.py --state-gb 0.5 --compute-seconds 0.3 --steps 10 --no-ddp`, with and without `StartScatter` in one tree, alternately,
on a machine with a load of about 60:

| | Step, s | Peak memory, shards |
|---|---|---|
| Without | 0.708, 0.728, 0.589 | 4.54, 4.61, 4.48 |
| With | 0.629, 0.565, 0.687 | 4.18, 4.05, 4.08 |

The memory gain is clear. The step gained in two of three pairs, which is within the noise.

The commit and its parent were also timed with `--state-gb 4` on an idle machine. Its disk made steps take either 3 s or 9 s, so the medians,
3.2, 4.5 and 8.1 s before and 3.5, 8.9 and 8.9 s after, say nothing about the change. The fastest steps were 2.6 to 3.0 s before and 2.8 to 2.9 s after. The
job's CPU time was 261 to 385 s before and 242 to 265 s after. **A gain in step time at full size is not shown.** A job that its disk limits cannot gain.

## Cost of keeping operands

Operands used to pass through 32 MiB of scratch memory, and results left while they were in the cache. `benchmarks/all_reduce.py --groups 4`, over
loopback, at commit 6fde8b7 and its parent, alternately:

| | CPU time at 256 MiB, ms | Median at 256 MiB, ms | Median at 1 KiB, ms |
|---|---|---|---|
| Before | 399, 398, 394 | 565, 307, 296 | 1.25, 1.01, 1.07 |
| After | 446, 440, 460 | 371, 371, 328 | 1.25, 1.13, 1.41 |

So an all-reduce that the processor limits costs about 12% more. One that the links limit is unchanged ([crashes](crash-repair.md)).
Sending results at once on links that never wait might recover a part of that, and was not tried.

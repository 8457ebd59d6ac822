# Where the step of a real model goes

**Problem.** With 3 groups of 4 cores on loopback, a transformer of 0.4M parameters took 1.9 times DDP's step, and one of 76M took 1.4 times.
Unless stated otherwise, figures are from `models_versus_ddp.py` on a shared Xeon machine with a load average of 30 to 80, with the data on tmpfs.

## Where the time goes

Timers around about 40 functions gave these medians of group 0, in ms. They slow the small step by a tenth, and each column is one run.

| Phase | 0.4M, DDP | 0.4M | 76M, DDP | 76M |
|---|---|---|---|---|
| Forward pass, beside the last step's seal, write, commit and save | 5.3 | 10.1 | 350 | 621 |
| Backward pass. DDP's includes the end of its all-reduce. | 19.0 | 16.7 | 957 | 1,059 |
| Checks, copy and verification, until the gradient is released | | 6.0 | | 49 |
| Wait for the slowest group and the all-reduce | | 13.2 | | 88 |
| Optimizer, and for epochfence the state's hash | 0.9 | 6.1 | 71 | 78 |
| Until the next forward pass | | 2.3 | | 1 |
| Step | 26.3 | 57.5 | 1,354 | 1,897 |

| CPU time per step, ms | Training thread | All-reduce | Seal, write, save and hashes | Event loop |
|---|---|---|---|---|
| 0.4M parameters | 28 | 7.7 | 5.7 | 2.4 |
| 19M parameters | 491 | 158 | 176 | 6 |

**The limit** is DDP's step plus the work that DDP lacks, spread over the 4 cores. For the small model that is under 1 ms of passes over 5 MB, so the limit is
about 1.05 and the gap is Python. For 19M parameters, 176 ms of CPU time are 44 ms beside DDP's 398, which is 1.11.

**The small step** runs about 9 ms of Python on the training thread and 16 ms on the others, all under one GIL. The same code takes half as long in a loop with warm caches.
**The large step** loses most in the forward pass. torch divides an operation evenly among its threads, so a background thread that preempts one of them stops all four.
A write to tmpfs is such a thread: it copies for 175 ms. The cost of serial background work is therefore its whole CPU time, and not a quarter of it.

## Each change by itself

| Change | Before | After |
|---|---|---|
| Small float32 tensors in the native Adam, with one call for many tensors: the update in a loop, ms | 3.8 | 3.2 |
| No streaming under 4 MiB after a backward pass of under 50 ms: step, alternating inside one job, ms | 40.5 | 36.9 |
| A gradient's DTensor is built from its parameter's specification: FSDP2's update in a loop, ms | 4.5 | 3.5 |
| The frameworks' gradient norms by rows, which torch runs in parallel: 76 MB on 4 threads; on one, ms | 10.7; 10.7 | 4.5; 12.2 |
| The write starts before the apply if the program waited for the last commit | Not measured by itself | |

The last change follows a trace of the transformers Trainer, which waited for a write of 60 ms in each step. The others are single runs.
Three alternating runs before and after all changes, which include those of the data plane at the same time:

| Step, ms | Before | After | DDP |
|---|---|---|---|
| Transformer | 47.1, 43.5, 40.6 | 42.7, 38.7, 34.6 | 23.2, 22.8, 19.6 |
| Convolutional, with SGD, which was not tuned on | 43.3, 35.5, 37.8 | 41.3, 31.5, 33.6 | 24.8, 24.1, 21.7 |
| FSDP2 | 99.0, 94.5, 112.1 | 90.4, 73.0, 110.2 | 55.5, 86.0 |
| The transformer on an idle AMD machine | 50.7, 42.6 | 43.6, 46.9, 41.5 | 27.8 to 30.5 |

**The idle machine shows no gain beyond its noise.** A third run of the old code there did not end within 120 s, and it is unknown whether DDP's job or ours had stalled.
The large recurrent and convolutional models were not measured. Single runs before these changes gave ratios of 0.46 for the small NumPy model, 1.85 with `int8`
gradients, 1.38 for the large transformer, 0.99 for large FSDP2, and 1.13, 1.16 and 1.23 for the Trainer, Lightning and Accelerate.

## What failed

These variants alternated inside one job, whose usual step took 40.5 ms. Each has about 70 steps.

| Variant | Step, ms |
|---|---|
| OpenMP's spinning threads sleep on a semaphore during the wait; until after the update | 38.9; 43.1 |
| `omp_pause_resource_all` before the wait | 42.0 |
| The verification on the training thread | 40.4 |
| The next step waits for the commit | 42.1 |
| No write at all, as a bound | 38.5 |

My guess was that the spinning threads delay every wake-up. Stopping them gains at most 4%, and needs calls that only libgomp has.
The same variants with 19M parameters gave 613 to 823 ms, with 15 steps each, which shows only the machine's noise.

## What stands in the way

- The small all-reduce takes 7 to 8 ms. Its gradient has several blocks, and each kind of byte string has its own, so a member handles dozens of frames in Python.
  Fewer blocks for an operation under 8 MiB were not tried.
- The checks and the update's bookkeeping are a flat profile, of which no function but the optimizer has over 1 ms.
- The large model is unchanged. Its background work would have to run on all cores at once, or cost no CPU time, as a direct write to a disk should.

# Sparse gradients

## Problem

The adapter made every sparse gradient dense. With a 1M x 32 table, Adagrad, 3 groups and 1,024 rows per batch,
0.3.0 took 721, 726 and 732 ms a step, and each member wrote 122 MiB per step. DDP takes about 14 ms. SparseAdam
was refused.

A step must still hash the state (256 MB), and the table again after the computation (128 MB). That takes 21 to
28 ms on one core, and is the roofline. All figures here are from a machine of 32 cores with a load average of
20 to 80, so the gains below are CPU times.

## The all-reduce

| Option | Judgment |
|---|---|
| All-gather each group's rows | Not built. Frames of unknown length need new plans and pacing, and a popular row travels once per group. |
| **OR a bitmap, then average the union's rows** | Chosen. Both are ordinary all-reduces, with the same topologies, fence and summation order. |
| A hierarchy of bitmaps | Not built. It adds a round per level, to save 1/1024 of a table of width 32. |

The bitmap travels beside the dense segments and the withheld block, so the second phase starts only after every
gradient is verified, and only if none is an outlier. The phase is part of the frame key. Reusing the attempt
number would have disabled the detection of lost frames, which compares attempts. The hash of the union is part
of the second phase's layout. The rank machine drops a second phase whose attempt or epoch has ended.

## Updates of varying size

Sparse tensors follow the dense bytes, and have three specs each. A new field in `TensorSpec` would have changed
the checksum of every stored state. Reading the code found six places that assumed one size or one operation:

- buffer pools reused only an equal size;
- the budget of recent updates multiplied the oldest one's size;
- the disk reserve kept the first size;
- adoption reused chunks only of an equal size;
- a prefetch named its update by size, and now asks for the dense bytes;
- a short phase erased the link rate that a long one had measured.

Small embeddings used to share an array with other small tensors. The adapter therefore derives the buckets from
each update's keys, and a stored job of 0.3.0 tests that.

## What each change gained

With 4,096 rows per batch and 2 cores per group, the first working version took 87 ms, of which 81 ms of CPU.

| Change | Before | After |
|---|---|---|
| Native sparse Adagrad with prefetching; all of `apply_update` | 16.4 ms | 3.7 ms |
| Native copy of the rows to the saved copy, instead of `take` and `put` | 2.5 ms | 1.3 ms |
| Refresh 1/128 of the saved table per step, instead of 1/16; the calling thread's half | 1.7 ms | 0.8 ms |
| Verify while the previous step commits; wall time from that commit to the last block | 17 ms | 5 ms |
| Collapse the table into huge pages; each of two checksums | 6.8 ms | 4.7 ms |

The result is 52, 59 and 61 ms, or 2.2 to 2.8 rooflines. With 1,024 rows and one core it is 50, 52 and 65 ms, or
2.0, 1.9 and 3.0 rooflines; in CPU time 1.5, 1.6 and 2.3. On tmpfs it is 1.8 to 2.1, so syncs are not the cause.
**The target of 1.5 is missed.** A table of 10,000 rows takes 26 to 29 ms, of which 15 to 17 ms of CPU, so the
remainder is the fixed cost of a step. A profile spreads it over many functions. With 4M rows, one run gave 1.27.

We expected an idle machine to close the gap. There the steps took 41, 47 and 44 ms, or 2.2 to 2.5 rooflines. With
1,024 rows and one core they took 40, 51 and 46 ms, or 1.2, 2.4 and 1.8 rooflines; the 1.2 is due to a slow checksum
run. A trace of a 37 ms step with 2 cores shows a serial chain: 6 ms for the table's checksum, 21 ms until the commit
(the other two checksums, the computation and the syncs), 8 ms for the two all-reduces, and 2 ms for the update.

Copying only rows trusts the adapter's knowledge of three optimizers. A wrong list cannot save a wrong step, but
it corrupts the saved copy, so the core does not offer it publicly. Checking it would cost another checksum. The
first version was wrong for Adagrad state that a step creates, which fills every row with its initial value.

The early verification is skipped with `on_saved`, which runs during the wait and whose writes must be detected.

## Rejected, and wrong guesses

- One checksum of the table after the computation, instead of two, would lower the roofline by a third. A write
  that all loops make would then be saved, and no replay would repeat it.
- We suspected that torch adds sparse rows with MKL, whose rounding depends on the CPU's vendor. It rounds like
  the dense `add`, logs no MKL call, and gives the same bytes with 1 and 3 threads.
- SGD with momentum keeps a sparse buffer that grows, which fixed state cannot hold. It gets dense gradients,
  which give the same mathematics.

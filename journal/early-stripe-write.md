# The disk idled during the apply and the seal

With three groups of 4 GB on one disk of 2 GB/s, a step's stripes need 2 s. The write began only after
the apply (0.2 s) and the seal (0.2 s), and the next apply waited for the commit and the save.

A stripe's header needs the manifest, but its chunks do not, and the header's length is known. So the
chunks are written with direct I/O from the start of the apply, and the header and the only sync follow the seal.

| Option | Result |
|---|---|
| Seal and write before the apply | Not built. The seal reads the update twice, on the cores that Adam needs. |
| Write the chunks early in every step | Not kept as the rule. On tmpfs a write is a copy, which takes one of the apply's cores. |
| Write them early if the last write took 0.4 computations or more | Kept. |
| Write each chunk when the all-reduce has finished it | Built in commit 4135fe44, and reverted: see below. |

A trace shows the chunks being written during the apply, but the gain in step time was not measured by itself. The shared machine was
too loaded, and the idle one's disk slowed from steps of 2.6 s to 6 s within a run, with and without this change.

## Writing during the all-reduce

A trace of 3 groups of 2.5 GB on a loaded disk showed steps of 2.7 s: a write of 1.7 s, then the commit, a save of 0.55 s, the verification and the end
of the all-reduce, while the disk idled. So each chunk was written as soon as its results were final, and the seal proved it unchanged. A repair,
an abort or another stripe discarded the file. Median steps in s, from alternating runs of `full_size.py --steps 4`:

| Case | From the apply on | During the all-reduce |
|---|---|---|
| 2.5 GB, 2 s of computation, a shared disk at 1.2 GB/s; DDP takes 2.16 to 2.20 | 2.34, 2.35, 2.33 | 2.33, 2.33, 2.36 |
| 1.25 GB, 0.5 s of computation, that disk | 1.00, 0.99, 0.95 | 1.05, 0.93, 1.04 |
| 1.25 GB, 1 s of computation, tmpfs with sleeps that make each write take 1.05 s | 1.29, 1.31, 1.37 | 1.31, 1.27, 1.36 |
| 0.25 GB, 0.8 s of computation, the same with 1.0 s | 1.22, 1.10, 1.08 | 1.06, 1.11, 1.03 |
| The same on the disk, which another benchmark saturated in the first two pairs | 1.11, 1.08, 1.10 | 1.45, 2.10, 1.19 |

The expected gain did not appear, so 150 lines on the path of durability were not worth keeping. The trace predates a faster save, which
may have removed the idle time. In the third case, both versions stay a quarter above the write time, for a reason that was not found.

## The disk's own rate

Three writers of 800 MiB each, with direct I/O and one sync, in GB/s:

| File | Rate |
|---|---|
| New | 2.2 to 2.4 |
| New, after `fallocate` | 2.3 to 2.5 |
| Overwritten | 3.3 to 3.7 |

So preallocating slots gains nothing, and their reuse gains half. It begins after the first periodic checkpoint. Deleting those 22 GB took 4.5 s.
In one run of 54 steps with 0.5 GB, with the reverted change, the first checkpoint added 0.3 s to steps of 0.51 s, and the second nothing measurable.
The checkpoint interval and the deletions were therefore left as they were. No run of 2.5 GB was long enough to reach a checkpoint.

# History checker and synthetic workload

## Problem

Equal checksums on all members do not show that a step is right: a doubled contributor gives
identical, wrong state. The checker has to know the expected state, and must not inherit the
service's mistakes.

## Workload

| Decision | Alternative | Reason |
|---|---|---|
| XOR a 32 KiB pattern, hashed from the whole mean gradient, over the state | Float arithmetic per element (not built) | A float update leaves sign and exponent bytes unchanged, and a small error can round away. The pattern stays in the cache, so the update is one pass over memory. |
| Mask every byte with 0xBF | Arbitrary bytes | No NaN appears, so exports compare with `array_equal`. |
| The gradient reads one byte per page | Hash the state (not built) | A hash would double the memory traffic. Every byte changes in every step and a chunk has at least 16 KiB, so a torn chunk still shows. |
| Members update on one thread | Threads | torchft's benchmark update takes 22 ms. A faster one would flatter the comparison. |

For 256 MiB on a loaded machine: creation 0.16 s of CPU, update 26 ms at best (10 GB/s, the
measured copy rate) and 38 ms in the median, gradient 4 ms. With 5,000 tensors the update takes
62 ms and the gradient 27 ms. Recomputing a step takes 65 ms of CPU, spread over up to 8 threads.

## Checker

- Each file is read once by a small state machine. Rules on order use the order within one file, so
  no safety rule reads a clock.
- The first idea for P8 was "a returned batch is saved within `batch_lookahead` steps". That is
  false after a mass loss: 200 lost groups return 800 batches to 56 groups. The exact rule is
  conservation: at each epoch start, the saved and the scheduled indexes partition
  `range(next_index)`.
- A file that simply ends excuses nothing, since that is how "saved without the acknowledgement of
  a killed member" looks. Only a missing file or a torn line does, and both are counted.
- Acknowledging an old epoch is not a violation: a send waits for its sync, and may leave after the
  next epoch has begun. The service has to reject it, and the rules on commits check that.
- Wrong guesses: that a rank never adopts a commit of an older epoch (it does for a carried step),
  and that only failures and mismatches abort an attempt (so does an unverified retained gradient).

## Evidence

- 36 edits of a real history each fail exactly the intended promise, and 8 defects patched into the
  product are each reported (`tests/checker/`). P3 and P5 have edits but no patched defect.
- 37 runs of 15 s with random kills, wiped disks, pauses, service restarts and kills of all
  processes: 35 passed, with no false violation. The other two reported P6, correctly: processes
  had crashed on source files that were being edited.
- The first "admission without a checksum match" defect never got admitted, because the service
  also compares the learner's step. The defect now forges both.
- Histories at 2,048 groups of 1 take 2 to 4 GB after a few epochs, since every member records
  every epoch record, and their check takes minutes.

## Missing evidence, and the 60 s clock

The checker of 0.2.0 passed a 105 s stall, because each fault ended a healthy period and the next
started at zero. It also passed emptied files, because a torn or absent file excused everything.

| Question | Rejected | Chosen |
|---|---|---|
| Who is healthy? | Only `healthy` events: a log without them checks nothing. | Process lifetimes and fault targets, with healthy time summed between saved steps. |
| What excuses a missing record? | Any kill: a commit without the dead group's acknowledgement would pass. | A sign of power loss, for the end of a file only, and for 60 s. |
| Is a fault log required? | Always: no history of `run` could pass. Unless all members were released or name a launcher: tried, and the stored 0.1.0 job became inconclusive, since it was killed and its `Hello` has no launcher id. | Only beside `workload.json` without a launcher. Otherwise each unexplained event is inconclusive by itself. |

The first version let a torn line excuse a file that had only its header; a test of damaged files
found that. The new rules were run on the histories of the 53 quick scenarios of 0.2.0 to look for
false reports, and gave none.

## A history of 256 groups of 8

A 9 GB history had no verdict after 7 minutes. `benchmarks/history_check.py` generates one of the same
shape: 669 steps, 45 epochs, 9.9 GB. One run each, at a load average of 30 to 75 on 32 cores:

| Checker | History | Time | CPU time | Largest process |
|---|---|---|---|---|
| 0.3.0 | 9.9 GB | 612 s | 726 s | 2,369 MiB |
| 8 processes read whole groups and replay ranks; per-rank records are spilled by group | 9.9 GB | 95 s | 439 s | 286 MiB |
| The same, with batches recorded as runs | 5.7 GB | 67 s | 310 s | 248 MiB |

Every rank had recorded every group's batch in every step. Runs lose nothing. A digest would be
as small, but the checker would then have to share the product's hash. About 2 GB of the rest are the
peers and the schedule of each epoch, in each rank's file.

No rule changed. The rules across processes now loop over groups outermost, so one group's records are
in memory at a time. They still run in one process. Memory still grows with groups × steps, for
acknowledgements and batches, but no longer with ranks. The generated history has no faults.

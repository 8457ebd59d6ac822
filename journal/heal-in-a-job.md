# An unthrottled heal inside a running job

## Problem

`peer_workload.py --cases first_heal` copied 1 GiB at 0.5 GB/s and stalled the survivors for 0.4 s or
more, while the transport alone reached 4.9 GB/s. Every member's calls were traced with timestamps.

## What the figure measures

It runs from the transfer's record to the learner's report of the verified, installed snapshot, beside
7 members that hash 1 GiB and write a checkpoint to one shared disk. It includes the plan and the
200 ms warm-up step, which occupies the thread that installs: with a 50 ms install, 4.3 GB/s is its
limit. It excludes the first touch of the staging buffer, 0.1 to 0.7 s before the transfer opens.

torchft's 2.9 GB/s is `recv_checkpoint` between two otherwise idle processes, into new tensors, with
no verification and no `load_state_dict`. Only `heal_transport.py heal` is comparable with it. Inside a
job, whose survivors stop meanwhile, torchft receives 256 MiB in 0.27 to 0.32 s: 0.8 to 1.0 GB/s.

## Causes

Durations are from traces on a shared machine.

| Cause | Change | Before | After |
|---|---|---|---|
| The first save after a pin copied 3/7 of the shard to new pages, and the next apply waited | That memory stays resident | 0.3 to 1.1 s | 0.05 to 0.12 s |
| 7 saves of 1 GiB per step saturated the memory bus, although a step changes 5% of the state | A save copies changed chunks and 1/16 of the rest; only those are detached | 80 to 220 ms | 18 to 25 ms |
| Unlinking a 440 MB checkpoint on a `discard` mount blocked every sync, also without any fault | Truncate it 8 MiB at a time | Update writes of 190 to 320 ms | At most 110 ms |
| `mmap.madvise` held the GIL while it waited for another thread's page faults | Call it through ctypes | Up to 67 ms per buffer | Not measured alone |
| 8 fetches of 16 MiB updates, with 12 streams each, competed with the copy | At most 24 MiB of further fetches | | Not measured alone |
| In a young job the learner tests its own step 0 first, and the sources read 34 manifests from disk behind the checkpoint's writes | Cache the manifests that bypassed the page cache | 70 to 370 ms | 11 to 21 ms |
| The install read the shard from memory three times | Copy and hash in one pass | 44 ms | 36 ms |

The incremental save gains nothing when every byte changes, as with dense Adam. The first and third
changes are for that case.

## Result

`peer_workload.py --cases first_heal`, 9 heals in 3 jobs, median (range), on a shared machine at a load
average of 20 to 60. The first two rows alternated. The third ran afterwards, with
`REFRESH_PERIOD_SAVES = 1`, which costs what a state whose every byte changes would.

| | GB/s | Heal, s | Stall, s | Survivor seconds lost |
|---|---|---|---|---|
| Before | 0.9 (0.6 to 3.2) | 1.8 (1.1 to 3.6) | 0.53 (0.34 to 0.87) | 1.2 (0.8 to 2.0) |
| After | 3.1 (1.2 to 4.0) | 0.85 (0.72 to 1.7) | 0.14 (0.07 to 0.23) | 0.3 (0 to 0.6) |
| After, every chunk saved | 1.6 (1.0 to 4.0) | 1.3 (0.8 to 2.4) | 0.18 (0.10 to 0.32) | 0.8 (0.4 to 1.9) |

The slow heals that were traced arrived while the removal's checkpoint was still being written. They
got that older snapshot and spooled ten updates beside the copy. In a profile of that case, zeroing
the new pages of 12 updates took 3.6 times the CPU time of receiving all bytes.

## What failed

The resident memory was first reserved when an epoch started. At a job's start it then coexisted with
the copy of the initial state, and the peak of `memory_churn.py --groups 3 --state-mib 256
--gradient-mib 36.6` rose from 2.33 to 2.67 shards. Reserved at an epoch's first commit, it is 2.44.

The checkpoint's writes were the first suspect. With only the first change, 6 heals each, on an idle
machine whose memory bus the saves still saturated:

| Checkpoint write | GB/s | Stall, s |
|---|---|---|
| Page cache, a sync per chunk (kept) | 0.4 to 1.2 | 0.13 to 0.46 |
| `O_DIRECT` in 1 MiB pieces, preallocated | 0.4 to 1.1 | 0.20 to 0.45 |
| Page cache, a sync per MiB | 0.2 to 0.4 | 0.16 to 0.29 |

With `O_DIRECT` a learner reads the snapshot from the disks. With more syncs the previous checkpoint
is still being written when the learner arrives, so it gets an older snapshot.

Reusing checkpoint files, as update slots are reused, would avoid the deletion too. It was not built:
after a crash such a file offers stale chunks instead of none.

Without a warm-up, the fastest traced heal took 171 ms to fetch and 82 ms to install: 3.9 GB/s, at a load
of 28. The other two of that job reached 1.9 and 2.2. Three changes alternated in `heal_transport.py heal
--size-mib 1024 --sources 3`, at a load of up to 70. None gained more than the spread, so none was kept.

| Change | GB/s |
|---|---|
| None | 2.8, 1.9, 2.2 |
| Requests of 8 MiB, which are hashed while they are in the cache | 2.1, 1.1, 1.6 |
| 16 streams from the start | 2.1, 1.5, 1.8 |
| No second verification before the install, so that a flipped bit would cost the learner's old state | 2.2, 2.6, 2.5 |

## A second trace, on an idle machine

The figure had become 2.3 GB/s (0.8 to 3.1), with stalls of 0.12 to 0.58 s. Page faults of the saved copy
were a wrong guess: it is written before the transfer opens. The copy takes 20 to 100 ms to plan, 180 to
330 ms to fetch and 50 to 140 ms to install. Between idle processes the whole heal takes 160 to 180 ms. In
the job, seven members hash and save their state with eight threads each for about half of every step.

One job of three heals per row, so only large differences count. The host was short of CPU time in the jobs marked †.

| Change | Install, ms | GB/s | Stall, s |
|---|---|---|---|
| Updates wait up to 1 s for the copy (kept) | 119 to 142 | 2.1 to 2.5 | 0.16 to 0.22 |
| and no second verification if only an initial state is overwritten (kept) | 50 to 83 | 2.1 to 3.2 | 0.15 to 0.23 |
| The same † | 79 to 123 | 2.1 to 2.4 | 0.19 to 0.22 |
| Both, and checkpoint writes start 1 s late, which gave the learner an older snapshot † | 69 to 186 | 1.8 to 2.4 | 0.15 to 0.24 |
| Both, and chunks are received and hashed in 512 KiB pieces, to stay in the cache † | 66 to 222 | 0.7 to 0.8 | 0.22 to 0.48 |

The longest step was the admission's. The epoch starts 130 to 165 ms after the commit, of which the last
update's fetch takes 50 to 80. The new member then spent 27 to 65 ms on fetching the gradient layout over
new connections, while all others waited in the all-reduce. It now fetches the layout during the heal.

With that, two jobs each alternated at a load of 11 to 32:

| Change | GB/s | Stall, s |
|---|---|---|
| None | 2.4 (1.9 to 3.9) | 0.21 (0.15 to 0.36) |
| Reno instead of BBR, and a prefetch of updates that take 20 ms to fetch | 3.4 (2.6 to 4.2) | 0.16 (0.14 to 0.38) |

The prefetch starts after the copy, so the rate is Reno's; between idle processes it gave 4.9 instead of
4.0 GB/s. It is kept for connections within one host, and so gains nothing between machines. The difference
in the stall is within the spread, so the prefetch threshold is unchanged. Between idle processes, 24 streams
and no limit on unsent bytes gained nothing.

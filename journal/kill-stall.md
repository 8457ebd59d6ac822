# The median stall of a kill

## Problem

The median stall of a killed member in the peer workload was 0.076 s, against 0.046 s at the
[baseline](baseline.md). I split each interval between commits into phases, from the histories, and
grouped the steps by what happened in them. Means in ms, range of three runs of 8 kills, idle machine:

| Step | Interval | All-reduce | Apply, checksum, stripe | Sync of the acknowledgement | Sync of the commit |
|---|---|---|---|---|---|
| Fault-free | 256-263 | 27-31 | 53-56 | 1 | 1 |
| After the removal: repair checkpoint | 295-298 | 30 | 59-64 | 10-13 | 10-17 |
| The transfer opens: snapshot checkpoint | 296-298 | 29-30 | 66-68 | 11-13 | 11-18 |
| An old checkpoint is deleted | 261-280 | 24-30 | 55-61 | 1-8 | 1-6 |
| Admission | 243-275 | 32-54 | 60-72 | 1-11 | 1-9 |

A kill and its rejoin write two checkpoints of 768 MiB and delete two. A commit needs three syncs in
sequence, and each waited behind that traffic. The next interval is shorter by as much, so it cost
little goodput, but the stall is the longest interval.

I could not reproduce a regression. On this host the baseline's medians were 0.046, 0.057 and 0.043 s, with the same
waits, and those of 008ed70 were 0.042, 0.049 and 0.042 s. The figure probably follows the host's disk.

## Options

Median stall in ms of 5 kills, three runs each on one host:

| Option | Stall | Kept |
|---|---|---|
| None | 40, 62, 69 | |
| Checkpoints and deletions pause from the apply to the commit | 46, 33, 30 | Yes |
| They pause from the all-reduce to the commit | 17, 22, 35 | No: a long all-reduce would use up the pause |
| The pause from the apply, and a checkpoint syncs every 1 MiB instead of 4 | 17, 14, 12 | Yes |
| The pause from the apply, and one asyncio thread opens all connections of the collective | 25, 27, 22 | No |
| The pause from the apply, and the learner faults in its scratch memory and first update early | 14, 31, 25 | No |

Five kills do not separate the last five rows. The pause alone brought the two syncs to 1 or 2 ms in
every kind of step, and the two checkpoint steps from 285-309 ms to 261-276. The smaller sync interval is
for syncs outside the pause, those of an epoch change. It affects only shards up to 256 MiB, since a
chunk is written whole.

The two kept changes, alternating with their parent, 8 kills per run: 53, 54 and 53 ms before; 28, 24 and
24 ms after.

The pause lasts at most half of the step's computation and at most 1 s, once per computation. So
checkpoints keep at least half of the time, and a job without computation is unaffected.

## Result

`peer_workload.py --goodput-seconds 60 --seed S` for S = 1, 2, 3, alternating with the parent commit. The
host took CPU time from the machine in the later runs of 280f9c8, most in the third.

| Figure | f639d0c | 280f9c8 |
|---|---|---|
| Kill stall, s: median; max; over 0.1 s | 0.054; 0.30; 8 of 30 | 0.025; 0.31; 7 of 30 |
| Goodput | 0.687, 0.690, 0.673 | 0.696, 0.674, 0.678 |
| Fault-free step in those runs, ms | 260, 259, 263 | 255, 272, 261 |
| 1 GiB in a job, GB/s, on another host | 2.4 (1.5-3.5) | 2.3 (1.5-3.6) |

Goodput did not change. It follows the fault-free step, and seeds 2 and 3 each have a late kill. On the
first host, 280f9c8 copied 1 GiB at only 1.4 GB/s (1.1-2.9); its parent did not run that case there.

## Wrong guesses, and what remains

- **The learner's second all-reduce** ends 20 to 30 ms after the others'. I suspected page faults in its
  second update buffer and faulted that in during the computation: 58, 58 and 48 ms against 50, 54 and
  61. Removed. The step grows by only about 5 ms, since the learner then applies without contention.
- **The learner's connections** take 50 to 65 ms after the epoch starts, beside the copy of its healed
  state to the saved copy. One thread instead of one per connection made that 40 to 50 ms. Both are
  hidden by the survivors' 200 ms of computation. On a loaded machine whose epoch change took 70 ms
  longer, they were not, and the admission stalled up to 0.13 s.
- **A kill between the end of the all-reduce and the acknowledgement** still stalls 0.15 to 0.3 s
  ([applied-steps.md](applied-steps.md)). That window is 24 ms of `apply_update` and about 28 ms in which 8
  members hash 2 GiB; I found nothing to remove from it that keeps every check.

## A freeze with 3 s of computation

A silent group is removed one heartbeat timeout after its last heartbeat. A freeze in the last second of
the computation therefore stalls by the rest of that second, and a third of all freezes fall there.
In 10 freezes spread over the step, the epoch changed within 35 ms of the end of the computation for
the first seven, and 0.14, 0.47 and 0.72 s after it for the last three. Only a shorter
`--heartbeat-timeout` reduces that, and it removes groups that pause briefly.

The last 2% of the step are worse. A freeze between the end of the all-reduce and the
acknowledgement aborts an applied step, so the survivors lose a whole computation, as after a late kill.
One of nine freezes on the idle machine fell there and stalled 3.09 s. The two others in the last second
stalled 0.17 and 0.30 s, and the remaining six 0.02 to 0.13 s. `--applied-steps always-verified` is meant
for that case; I did not measure it here.

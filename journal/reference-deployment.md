# The reference deployment

## What ran

256 groups of 8, all 2,048 carrying data, on 63 virtual machines with 8 AMD EPYC cores; the service
on one more. The ranks of a group were on 8 different machines. Each group had 256 MiB of state and
4 MiB of gradient, and slept 1 s as its computation. Only the snapshot was limited, by
`EPOCHFENCE_HEAL_RATE_LIMIT`, to a 40 s copy; the all-reduce and the updates were not. The network
was tunnels with 60,000-byte packets that use the machines' cores. A crash kills all 8 ranks and
wipes their disks; they restart 0.5 s later. Four groups get half of the crashes.

```
reference_deployment.py run DIR --groups 256 --warmup-seconds 50 \
    --phases 60 45:15 180:15 60 360:180 20 --quorum A:9510 --machine-count 63 --role ...
```

A fault-free step took 1.43 s: 1 s of compute, 0.27 s of all-reduce and 0.15 s of waiting for the
slowest rank. Every history passed the checker, with every step recomputed. The largest had 6.3 GB
and 1,034,296 rank checksums, and took 5 minutes to check.

## What the targets count

A group that is absent for 50 s costs 50 / (256 x 15) = 1.3% of the batches at a crash every 15 s,
and 0.11% at one every 3 minutes. Those are the limits of 98.7% and 99.9%, so the targets count
contributed batches, not the survivors' step rate. They leave 0.25 s and 0.36 s of stall per crash.

The step time drifts by more than that. The *measured* goodput compares batches per second with the
run's fault-free phases. The *stall* goodput counts only absent groups and the excess of the two
steps after each epoch change over their neighbors' median. I trust the second: the first exceeds
the limit in two runs.

## Goodput

| Crash every | `--applied-steps` | Crashes | Step rate | Contributors | Measured | Stall goodput | Removal stall: median, mean, max (s) |
|---|---|---|---|---|---|---|---|
| 15 s | abort, run 1 | 12 | 99.0% | 98.8% | 97.8% | 95.1% | 0.39, 0.60, 1.47 |
| 15 s | abort, run 2 | 12 | 100.1% | 98.8% | 99.0% | 96.9% | 0.13, 0.28, 1.15 |
| 15 s | carry, run 1 | 12 | 98.1% | 98.8% | 96.9% | 97.1% | 0.12, 0.28, 1.25 |
| 15 s | carry, deferred apply | 8 | 100.6% | 98.8% | 99.4% | 96.9% | 0.26, 0.27, 0.70 |
| 3 min | abort, run 1 | 2 | 90.6% | 99.9% | 90.5% | 98.9% | 1.49, 1.49, 1.83 |

The runs are of different commits, and a crash's position within its step is random. An admission
costs nothing measurable (-0.11 to 0.16 s; 0.14 and 0.43 s in the slow 3-minute phase).

The position decides the stall. A crash during the computation costs 0 to 0.3 s, one during the
all-reduce 0.3 to 0.7 s for its repetition, and one after it 1.1 to 1.5 s: the survivors are inside
the speculative computation of the next step, and the rollback waits for it. I had expected the new
connections of the rebuilt two-level grid to dominate; they mostly overlap the computation.
`--applied-steps carry` was built for the last case. It first left 1 such stall in 14 crashes,
probably because groups applied the step after they had answered the service's query. After they
were made to defer it, there was none in 11. The mean stall did not fall, because more of that run's
crashes hit the all-reduce; samples this small show the lower maximum and no gain in goodput.

The 3-minute row misses its target and says little. Both crashes came late in a step, and the step
time rose to 1.58 s without any epoch change. In a further run right after it, one machine lost 59%
of its CPU time to its host and steps took up to 4 s. That run was abandoned after 134 steps, at
92.4% stall goodput, and passed the checker; after that machine was replaced, steps took 1.42 s
again. The mean stalls of the 15 s runs would give 99.6% to 99.75% at 3 minutes, which is an
estimate. In the last phase of carry run 1, I deleted the data directories 25 s too early.

## Heals and memory

Heals took 40.6 to 44.0 s, or 1.02 to 1.10 times the copy, although an epoch change aborted each
transfer several times; they took up to 45.6 s in the abandoned run. A group was absent for 42 to 45 s.

A member's resident memory was 136 MiB at the start and at most 141 MiB after 12 minutes (153 MiB
in one early heal that replayed from step 0). With
shards of 8, 32 and 128 MiB it was 78, 136 and 332 MiB: about 2.1 times the shard plus 65 MiB. Beyond
its state and gradient, that is 3.3 times the 32 MiB shard, and 1.6 times the 128 MiB shard (2.0 at
the peak of a heal, 2.3 with a gradient of 1/7). Its watchdog process has 24 MiB more.

## Rehearsals

32 groups of 8 on one 32-core machine passed the checker, but other work raised the load average to
220, so its 79% goodput means nothing. I first checked that history while the job still ran and got
327 false violations. On 7 machines, 32 groups took 1.21 s per step and showed the late-crash stall.
They also showed 2 s heals: within the first 64 steps, a restarted member replays from its initial
state and copies nothing. Hence the warm-up, and `--distinct-initial-states`.

## Limited links

32 groups of 1 on 32 one-core machines, each limited to 27 Mbit/s each way with a queue of about
100 ms; 128 MiB of state, a 40 s copy, `--min-replicas 1`. Small segments were set with `TCP_MAXSEG`
in a scratch copy. One run each.

| Gradient | Segment | Code | One heal (ideal) | One heals 31 |
|---|---|---|---|---|
| 0.25 MiB | 60,000 | Upload slots expire after 1 s | - | 24 after 119 s; 7 not within 170 s |
| 0.25 MiB | 60,000 | Slots last until the bytes are acknowledged | 47.5 s (42.1 s) | 83 s |
| 0.25 MiB | 1,448 | Also fewer streams under queueing delay | 47.3 s (42.4 s) | 79 s at the start; 79 s after 31 crashes |
| 18.3 MiB | 1,448 | The same | 71.9 s (60.9 s) | - |
| 18.3 MiB | 1,448 | Also the all-reduce change below | 72.5 s (60.2 s) | - |

In the first run, late uploads freed their slots and admitted more, the source's heartbeats drowned
in its own queue, and it was removed four times. Its scheduled crash of 31 groups then spared only
a group that was still a learner, so the state was lost and the checker reported P5. The first two
runs also had chunk sockets on CUBIC, so the patch was not tried alone with small segments.

With the large gradient a step takes 16 s, and a learner is admitted only at a step boundary, which
explains the miss of 1.15. Saturated links also cause false removals:

- Two groups were removed 3 s after an admission, probably because their new connections competed
  with the all-reduce. The all-reduce now reports no peer while it receives data. The next run had
  no such removal, but one group was removed as silent.
- With 60,000-byte segments, six of which fill the queue, there were 35 epochs in 80 s and no step.
  With that change and timeouts that double after useless removals, two steps were saved, and then
  an all-reduce did not end within 94 s. A repetition with more logging also saved two steps,
  then none for 94 s. All three runs violate P5. In the last, the links
  were idle for more than 10 s at a time, probably while flows waited in TCP's retransmission
  backoff. Most later removals followed a reset connection, which the longer timeouts do not cover.
  I suspect that an epoch change reopens silent connections and so fails the next attempt.
- The count of failed attempts was reset only by a commit, so after the first three, every single
  failure removed a group. With the count reset at each such removal, one more run had six false
  epoch changes in its first 17 s and none afterwards, and all groups returned. Its steps took 56, 64
  and 40 s against 12 s of pure transfer, so the livelock is gone in that run, but such a network
  is still a documented limit.

## Control plane

`control_plane.py CASE --seconds 10 --processes 6`, with the service on one core of its own machine
and lightweight members on 32 others. No history was recorded.

| Groups x ranks | Round p50 | p99 | Service CPU per round | Service memory |
|---|---|---|---|---|
| 256 x 8 | 17 ms | 28 ms | 9.5 ms | 45 MiB |
| 256 x 8, while an earlier job may still have been stopping | 18 ms | 108 ms | 9.9 ms | 49 MiB |
| 1,000 x 1 | 34 ms | 58 ms | 34 ms | 48 MiB |
| 2,048 x 8 | 89 ms | 156 ms | 91 ms | 126 MiB |

## Version 0.3.0: the launcher and limited links

The sections above describe version 0.1.0, started without a launcher. The benchmark now runs
`epochfence run` on each machine, so a machine holds four whole groups, whose 32 members share one
100 Mbit/s link with 9,000-byte packets. docs/performance.md has the final figures. Every row below
is one run on 64 machines.

### A gradient of 1/7 saved no step

Each link then carries about 900 all-reduce flows, which leaves a flow fewer than two packets a second.

| Code | Steps saved in 3 minutes | Healthy groups removed |
|---|---|---|
| Before | 0 in the first 130 s | 257 in that time |
| Retransmission timeout capped at 1 s; no link removal while any all-reduce advances; failures counted per link; a fifth of the pings | 8, with a gap of 95 s after two crashes | 10, all after the crashes |
| Also: silent connections survive an epoch change and the 30 s user timeout; no linear retransmission timeouts; stable rows | 13, with a gap of 41 s | 0 |

The first removals were for links that were silent for 3 s, probably in retransmission backoff. Each
epoch change then replaced every connection that had been silent for 1 s. The other end learned that
late, failed the attempt, and three such attempts on different links removed more groups. With the
cap, a connection recovers within a second of any outage, so nothing needs replacing. Kernels before
6.15 lack `TCP_RTO_MAX_MS` and keep the replacement; none was tried. Rows by position had also given
nearly every member new neighbors after one crash. The changes within a row were not measured alone.

One more group was removed at the start, because it reconnected before its first directive arrived.
A report now carries a learner's checksums, so the service repeats that directive.

A crash still costs far more than the all-reduce time already spent. The likely cause is that the
aborted attempt's frames are already in the socket buffers and must be sent first. Smaller frames with
`TCP_NOTSENT_LOWAT` would bound that, and were not tried.

### An epoch change took 0.3 s

A third of the groups received a proposal within 0.1 s, and the rest from 0.25 s on: the broadcast
overflowed the queue of the service's link, and most connections waited for a retransmission timeout.
Most of its bytes were consecutive batch indexes. Delta-encoded and compressed, it fits the queue, and
the time from a removal to the next epoch fell from 0.13-0.34 s (4 crashes) to 0.06-0.15 s (11).

The stall per crash did not fall with it: 0.07 to 0.52 s in those 4 crashes, and afterwards under 0.5 s in 11
and 0.8 to 1.1 s in 10. In the two long stalls that were traced, the new epoch's first all-reduce took
1.08 s. That suggests a SYN lost in the all-reduce's burst, which TCP repeats after 1 s. A second
connection attempt after 0.1 s was not tried. The fault-free step also rose from 1.10 to 1.19 s, with
modes 0.2 s apart, as retransmission timeouts would give. Several changes lie between the two runs, and
it is not known which of them, if any, caused either effect.

The final 256 x 8 runs did not log their standbys' starts and exits. Those events were added from the
history headers and the launchers' exits before the check. The run with a gradient of 1/7 passed. The
check of the goodput run, with 669 steps, was stopped after 7 minutes without a verdict.

### A 1 s delay cost a 16 s step

On 30 machines a healed group waited a whole step, because another transfer was open and the admission
is delayed by `--reconfiguration-hold` for those. Its heal took 89 s. The delay now applies only if a
step is shorter than it. In those runs, with 1,500-byte packets and two cores per machine and before
the changes above, a step took 1.14 times the ideal with CUBIC and 1.25 with BBR, and no healthy group
was removed.

## Version 0.4.0: the stall of an epoch change

The causes were found with 36 groups of 8 on 9 machines, which loads each link like the full job.

**The slow step was a retransmission timeout.** A machine's 32 members send about 1 MB at once, and its
queue holds 0.75 MB. The lost segments end their frames, so only a timer repairs them. The all-reduce alone,
48 KiB per rank, about 0.20 s at link rate; the median of 36 samples:

| Minimum retransmission timeout | Seconds |
|---|---|
| 200 ms, the default | 0.31 |
| 20 ms (chosen) | 0.22 |
| 20 ms, without `TCP_QUICKACK` | 0.23 |
| 5 ms, with twice the needless retransmissions | 0.23 |

**The 1 s stall was probably the TCP handshake.** The accept queue holds 16,384 and was not examined further.

1. A removal shifted half a row into other columns: on average 112 new connections per rank at 256 groups.
   Now the row's last group takes the vacant column, which needs 15.
2. A connect that is not answered in 0.1 s is repeated with a new socket. That was not enough: beside a heal
   at link rate, three ranks still finished 1 s late and one 3 s. Those are the times at which a server repeats
   its SYN-ACK. If the client's ACK is lost, `connect` has returned, and the client waits for a challenge that
   the server has no reason to send. The short timeout now lasts until the server's first byte. No packets were
   captured, so the timing is the only evidence.

Connecting ahead to the adjacent columns would double a member's connections, and was not built. The changes
ran at 256 x 8 only together, once, and on other machines than 0.3.0:

| 256 x 8, small gradient | 0.3.0 | 0.4.0 |
|---|---|---|
| Fault-free step, s | 1.19 | 1.14 |
| Removal stall: mean, maximum, s | 0.45, 1.1 | 0.07, 0.39 |
| Goodput, a crash every 15 s | 95.5% | 98.2% |

In four traced steps the all-reduce ended 0.25 to 0.4 s after the computation, against 0.2 s. Every stage waits
for the slowest of 64 machines, and one of them lost 16% of its CPU time to its host. Two of 7 process crashes
copied the snapshot. Both came 0.8 s after a commit, near the end of a computation, which suggests a saved copy
that was being written. That guess was wrong: see mass-heals.md.

**With a gradient of 1/7** (all-reduce-pacing.md), a crash at 30 x 1 now costs 1.3 to 2.8 s more than the time
already spent; it was 2 to 7 s. The repetition shares the links with the crashed group's heal, which also lengthens
later steps by over 1 s. At 256 x 8 the excess is still 6 s, and the steps after the crashes took 12.9 s against
11.3 s before them, for an unknown reason. 0.3.0 took 11.1 s, so the windows gain nothing there and may lose: 900
flows share a queue of 80 segments, and even one segment each overflows it. Ranks on one machine would have to
share their connections.

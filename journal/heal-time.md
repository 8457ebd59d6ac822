# Heal time in a real job

`benchmarks/heal_time.py` runs real members in network namespaces, each link limited by tc tbf in
both directions. *Ratio* is the time from the first transfer to the admission over the ideal,
`shard / (link - update / step)`, with the step time from before the heal. The machine's 32 cores
were shared, at a load average of 40 to 320, which slows the replay.

## A gradient of 1/7: more streams

The first run took 1.51 times the ideal, with the learner's link idle a quarter of the time. The
fetcher read slow requests as a slow link and fell to 3 streams. In fact the all-reduce fills the
sources' uplinks, and each stream gets only its share of one. 64 MiB, 4 sources, 100 Mbit/s:

| Change | Ratio, 3 runs | State bytes received / shard |
|---|---|---|
| 3 streams | 1.37, 1.74, 1.34 | 1.02 to 1.04 |
| and `TCP_QUICKACK` after each frame | 1.64, 1.11, 1.58 | 1.00 to 1.01 |
| 3 streams, CUBIC instead of BBR | 2.13, 1.77, 1.66 | 1.02 to 1.04 |
| 8 streams | 1.53, 1.19, 1.27 | 1.06 to 1.07 |
| 16 streams | 1.10, 1.16, 1.07 | 1.08 to 1.21 |
| 12 streams, and no duplicate of a request that still receives (chosen) | 1.00, 0.96, 0.98 | 1.00 to 1.05 |
| The same with CUBIC | 1.28, 1.05, 1.13 | 1.03 to 1.05 |

All rows but the first also report the duration of the last fetch as the replay time. Before, a
learner that had just replayed spooled updates asked for too short a hold and missed it. That
change was not measured alone.

A ratio below 1 is not a gain: the learner slows the steps, so fewer updates arrive.

CUBIC was a wrong guess. From one idle source it kept the link at 100% where BBR left gaps (12.1
against 15.3 s), so the chunk server selected it for a while. It gained nothing in a real job and
fills deep queues, so the system's choice is used again.

With 8 sources the ratio stayed at 1.18 to 1.57 (9 runs at 12 streams, both algorithms). A learner
is admitted only at a commit, so one more step adds 0.17; and the ideal has no time for the last
update's fetch or the replay.

## What a heal costs the sources

| 128 MiB, 4 sources, 100 Mbit/s | Step before; during | Longest stall | CPU of all sources |
|---|---|---|---|
| 256 KiB gradient | 0.29 to 0.33; 0.32 to 0.35 s | 0.25 to 0.45 s | within the noise of 1 core |
| Gradient of 1/7 | 2.8 to 3.2; 3.9 to 4.0 s | 2.0 to 2.6 s | within the noise of 0.3 cores |

With the large gradient the survivors lose 6 to 8 s per heal. About 5 s is the learner's bytes on
their full uplinks, which falls with the number of sources. The rest does not fall: the boundary is
held while the learner fetches the last update (1.5 s), and compute hides only 0.25 s of it. To
remove it, a learner must receive the update during the all-gather: see *The prefetch* below.

## Chunks that a save overwrote

A trace with 8 sources showed the learner's link at least 97% busy during the copy, but 6% of the
state was received twice. The guess was duplicates of overdue requests; those were 3 chunks. Another 7
were in flight when the sources saved their next step, which overwrote the memory that the blocked
`sendmsg` was reading. A send that takes more than 50 ms now continues from a private copy.
`single --gradient-mib 18.3 --sources 8`, 9 runs each, old and new at the same time, load 60 to 190:

| | State bytes received / shard | Heal seconds | Ratio | Stall, s |
|---|---|---|---|---|
| Before | 1.06 (1.04 to 1.07) | 25.7 (21.2 to 26.4) | 1.31 (1.10 to 1.47) | 1.6 (0.9 to 2.1) |
| After | 1.01 (1.00 to 1.02) | 23.2 (22.2 to 25.3) | 1.27 (1.14 to 1.36) | 1.6 (1.1 to 3.2) |

The ratio is noisier than the seconds, since its ideal depends on four steps before the heal. In four
earlier runs of each, beside benchmarks that wrote 1 GiB files to the same disk, the new code had
stalls of 5.5 and 8.8 s and the old code none above 2.7 s. They were not traced; see *Long steps*.
At a load of 27 to 51, 12 more runs of the new code gave a ratio of 1.15 (1.00 to 1.24) and a stall of
2.1 s (1.4 to 3.2); 5 earlier runs of the old code gave 1.20 (1.09 to 1.32) and 1.9 s (1.5 to 2.7).

## Why admission still costs an update's transfer

With update size U, link rate L and step time T, the ideal counts updates as a fluid. A real learner
fetches whole ones, from a snapshot that is on average half a step old, and the last one only after its
commit. In the trace that was 7 updates where the ideal has 5.6. The last takes U/L (1.54 s; 1.73 s
measured), for which the boundary is held.

| Option | Verdict |
|---|---|
| Hold an earlier boundary, while the learner is two steps behind | Shortens one group's heal by T - U/L and stalls every group for up to another U/L. |
| Admit in mid-step, when the learner matches the last commit | Aborts an all-reduce that has run for at least as long as the hold. |
| Admit a learner that is one step behind, with weight zero | Its link then carries 3 U in that step instead of 2 U, so the stall remains. |
| Prefetch the running all-reduce's finished ranges, and verify them against the manifest after the commit | Sound, and the only option that improves both figures: by up to U/L. It needs the collective to publish its progress and a fetch without a manifest. Built; see below. |

## The prefetch

`single --gradient-mib 18.3 --sources 8`, load 23 to 155. *Hold* is the time from the last commit to
the admission; the computation hides 0.25 s of it. *Stall* is the longest step less a normal one, so
it includes the all-reduce's own spread of about 0.5 s. The first and the fourth row alternated.

| Code | Runs | Heal, s | Ratio | Hold, s | Stall, s |
|---|---|---|---|---|---|
| Before | 12 | 22.8 (18.3 to 24.5) | 1.18 (0.91 to 1.36) | 1.74 (1.68 to 1.91) | 1.8 (1.2 to 4.1) |
| Prefetch alone | 8 | 22.6 (20.6 to 25.8) | 1.18 (1.03 to 1.41) | 1.01 (0.15 to 1.58) | 0.8 (0.5 to 1.8) |
| Duplicates of the last requests alone | 8 | 21.8 (20.3 to 23.8) | 1.15 (1.12 to 1.28) | 1.84 (1.74 to 2.21) | 1.9 (1.4 to 3.3) |
| All changes (chosen) | 12 | 21.8 (19.5 to 25.1) | 1.12 (0.97 to 1.31) | 0.77 (0.12 to 1.70) | 1.3 (0.4 to 2.2) |
| The same, always deferring | 8 | 23.5 (22.2 to 25.9) | 1.27 (1.14 to 1.34) | 0.40 (0.14 to 1.05) | 0.7 (0.4 to 1.4) |
| Always deferring, earlier, at load 21 to 35 | 8 | 24.8 (23.7 to 27.4) | 1.28 (1.21 to 1.46) | 0.14 (0.12 to 0.55) | 0.5 (0.3 to 1.3) |

The differences in heal time between the first four rows are within the spread; those in the hold are not.

A trace of the learner's link showed gaps of up to 1.5 s at the end of each download: one or two flows
starved beside the all-reduce, and a request was duplicated only after 3 to 12 median durations. With
duplicates as soon as the link is idle, it carries data about 95% of the time. More streams (24) or larger
requests (512 KiB) gained nothing at these 20 ms queues: 1.18 to 1.43 in six runs. Fetching the next
update during the gap was rejected, since it needs memory for one more update.

The guess that a prefetch removes the hold and shortens the heal at once was wrong. By the
commit of step k, a learner needs the shard and k updates. A hold lets it finish the last one while no new
one arises, so the hold itself shortens the heal. The first prefetch starts whenever the backlog ends,
which leaves between nothing and a whole update; only the second is complete at the commit. With 3.8 s
steps and a 96% busy link, whole updates give a mean ratio of about 1.17 without any hold, and 1.08 with one.

So the service chooses. One more step without the learner costs about 1.5 steps of one group: its batch,
and one more update on the sources' uplinks. A hold costs every member. At 8 groups the two are about
equal and the deferral misses the heal-time target, so the limit is 4 steps: a job of 8 almost never
defers, and one of 256 nearly always does. `DEFERRAL_COST_STEPS` selects either extreme.

The first version deferred at any lag. A learner with a steady lag never prefetches, so it was deferred
at every boundary: 245 s in one run, and not admitted after 300 s in another.

Not built: a learner that starts less than U/L before a commit would do better with the next snapshot.
That saves about 3% on average, and costs an aborted transfer and a second checkpoint.

## Deep queues beside a large all-reduce

Sizes that the changes above were not tuned to showed a larger defect. The learner took the queueing
delay of the sources' all-reduce for its own, fell to two streams of 64 KiB, and hardly gained on the job.
Sources now mark their responses while they reduce. `--gradient-mib 9.15 --state-mib 64 --sources 8
--link-mbit 50 --queue-ms 200`, three runs each:

| Change, each added to the row before | Ratio | Stall, s |
|---|---|---|
| Before | 2.78 to 3.43 | 6.5 to 8.0 |
| The prefetch; an all-reduce's delay no longer lowers the streams | 1.61 to 1.84 | 1.9 to 2.4 |
| It raises them to 24 | 1.28 to 1.52 | 1.8 to 2.7 |
| Requests that mostly wait are doubled (at 12 streams: 1.54 to 1.69) | 1.29 to 1.35 | 1.8 to 2.4 |
| 12 streams from the first response (chosen; six runs) | 1.26 to 1.35 | 1.9 to 2.5 |

With two sources, 24 streams only slowed the all-reduce (a stall of 0.7 to 1.3 s instead of 0.4), hence
three per source. The link is still about 15% idle here. Other sizes, before and after:

| Sources, MiB of state and gradient, Mbit/s, queue | Runs | Ratio | Hold, s | Stall, s |
|---|---|---|---|---|
| 4, 196, 28, 200, 50 ms | 4 | 1.09 to 1.13; 0.95 to 1.05 | 1.3 to 1.5; 0.3 to 0.8 | 1.3 to 1.5; 0.6 to 1.0 |
| 12, 60, 6, 40, 100 ms; 0.5 s of computation | 3 | 1.38 to 1.48; 1.20 to 1.32 | 1.3 to 1.7; 0.1 to 0.9 | 1.2 to 1.8; 0.4 to 0.9 |
| 31, 64, 9.15, 27, 200 ms (not alternated) | 3 | 2.24 to 3.06; 1.20 to 1.30 | 3.0 to 3.3; 0.2 to 0.9 | 2.8 to 3.4; 0.9 to 1.1 |
| 4, 128, 0.25, 100, 20 ms; load 30 to 96 | 6 | 1.13 to 1.46; 1.11 to 1.33 | 0.1 to 0.3; 0.1 to 0.3 | 0.0 to 0.6; 0.2 to 0.5 |
| 1, 128, 0.25, 100, 3 s | 3 | 1.07 to 1.11; 1.09 to 1.12 | 0.1; 0.1 | 0.1; 0.1 |
| 31, 128, 0.25, 27, 100 ms; 1 s of computation | 3 | not run; 1.08 to 1.15 | 0.1 to 0.2 | 0.4 to 0.7 |

Without deferral, the job of 31 had ratios of 1.22 to 1.37 and holds of 0.2, 0.8 and 2.2 s.

On loopback, the prefetch started 6 times in 72 joins of `peer_workload.py --cases join`. Alternating runs
at a load of 47 to 66 gave median stalls of 0.086 s before and 0.078 s after (42 joins each), but 8
stalls of 0.15 to 0.35 s only after. With both versions running at the same time, and so under equal load,
they were 0.082 s (0.03 to 0.42) before and 0.071 s (0.01 to 0.25) after (30 joins each). Nine earlier joins
each, at a load of 94 to 158, gave 0.08 s (at most 0.17) before and 0.13 s after, with one stall of 1.9 s
while eight other benchmarks started; it was not traced.

## The all-reduce's topology decides

With a 40 s copy, six sources of two ranks and 27 Mbit/s, a heal took 2.56 times the ideal behind 3 s
queues with CUBIC. Behind queues of 33 packets with BBR it had not ended after 300 s: in each all-reduce
the learner's rate fell to a fifth. The guess was the learner's scheduling, but the unchanged learner kept
its link full beside a ring. Ratios of `--sources 6 --state-mib 64 --gradient-mib 9.15 --link-mbit 27
--compute-seconds 0.5`, at a load of 70 to 140:

| All-reduce; the learner's streams per object | 3 s, CUBIC | 3 s, BBR | 33 packets, CUBIC | 33 packets, BBR | Step, s |
|---|---|---|---|---|---|
| Direct; 18 | 1.83 | 1.32 | 1.07 | 2.62 | 5.4 to 6.1 |
| Direct; 48 | 1.36 | 1.15 | 0.98 | 2.62 | 5.3 to 6.2 |
| Direct and paced; 18 | 1.25, 1.43 | 1.02, 1.10, 1.22 | 0.92, 0.96 | 1.05, 1.44 | 5.5 to 6.2; 7.2, 9.4 and 24.3 at 3 s with BBR |
| Direct and paced; 48 | 1.16, 1.22 | | | 1.22, 1.32 | 5.6 to 8.6 |
| A ring of one lane and 128 KiB frames; 18 | 0.94, 1.00 | 0.91, 0.92 | 0.92, 0.98 | 0.84, 1.05 | 5.4 to 5.7 |

Beside the ring, 20 sources gave 1.10 and 1.11. 48 streams were not kept: they also miss 1.15, and raised
the longest silence of a heartbeat from 0.6 to 0.85 s.

The all-reduce's equal TCP windows (all-reduce-pacing.md) removed the displacement. Traces from before
them showed the learner's link 70 to 80% busy with one object's 18 streams, and full with 33. So a variant
gave an object the streams that a second one leaves unused, and prefetched during the tail of other fetches.
Its runs and those of the middle row ran at the same time:

| | 8 sources, 50 Mbit/s, 200 ms, BBR | 33 packets, BBR | 3 s, CUBIC |
|---|---|---|---|
| Earlier pacing | 1.25, 1.24 | 1.20, 1.02 | 1.50 |
| Equal windows (chosen) | 0.99, 1.08, 1.02 | 0.96, 0.94, 0.92 | 0.93, 1.01, 1.02 |
| and the variant (not kept) | 1.06, 1.11, 1.05 | 1.03, 1.06, 1.03 | 1.05, 1.02, 0.86 |

Steps are 7 to 25% longer during these heals, which lowers the ratio.

## Long steps

Steps of 5 to 8.8 s instead of 3.5 also occur with no added disk load, in both versions, and before a heal
starts. In the two that were traced (4.9 and 6.5 s), the all-reduce took all but 0.3 s, a connection had
consecutive retransmission timeouts, and no stripe sync took more than 0.02 s. So the 20 ms drop-tail
queues can cause such stalls without the disk. Two runs beside 30 s of synced 1 GiB writes did not
reproduce the earlier ones: stalls of 0.4 and 2.1 s, and syncs of at most 0.5 s. Their cause is not proved.

## One group heals 31

| Configuration | Seconds | Over one copy |
|---|---|---|
| 64 MiB, 50 Mbit/s, job stalled; learners first sent to a lost checkpoint | 22.4, 22.0 | 2.0 to 2.1 |
| 128 MiB, 100 Mbit/s, job stalled; learners sent to the head | 15.7 | 1.45 |
| The same, the survivor keeps stepping | 19.8 | 1.83 |
| 16 MiB, 12.5 Mbit/s, job stalled | 22.6, 24.2 | 2.1 to 2.2 |
| The same, probing less often | 24.8, 22.7 | not kept |
| The same, and 32 KiB of unsent bytes instead of 256 | 23.5, 21.0 | not kept |
| 128 MiB, 50 Mbit/s, queues of 3 s, the survivor keeps stepping; final code | 40.8 | 1.89 |
| 128 MiB, 100 Mbit/s, job stalled; final code | 15.2, 15.4 | 1.40 to 1.43 |
| The same, the survivor keeps stepping | 17.8, 18.1 | 1.65 to 1.68 |
| 128 MiB, 100 Mbit/s, queues of 100 ms, job stalled; before the prefetch | 15.3, 15.8, 16.1 | 1.42 to 1.48 |
| The same with the prefetch | 14.7, 15.1, 15.3 | 1.36 to 1.41 |
| The same, the survivor steps every 0.27 s; load 80 to 93; before the prefetch | 24.2, 27.9, 30.5 | 2.2 to 2.8 |
| The same with the prefetch | 25.7, 28.2, 29.4 | 2.4 to 2.7 |
| The same, steps of 1 s, so a quarter of the replays; load 20 to 23 | 16.6, 16.7 | 1.54 |

On 32 separate machines with deep queues, the source's uplink collapsed: 7 learners were not done
after 170 s, and the service removed the source as silent. An upload gave up its slot after 1 s or
once the kernel had its bytes, so each late upload admitted another. A slot now lasts while TCP
acknowledges bytes: 83 s there, 1.7 times one heal. Learners also drop streams while responses wait
more than 150 ms in queues; that has been run only on the local links, where it changed nothing
measurable (one heal through 5 s queues: 1.07, 1.11 against 1.17, 1.09).

`mass-recovery.toml` took 19 to 20 s for a 10 s copy. The guess was that 31 copies of each update took a
third of the source's uplink. A trace showed instead that the source had sent every chunk once after 12 s,
but the relays started after 5 s and reached their full rate after 9 s. The first requests had 1 MiB, about
nine of them shared the uplink, and a chunk is relayed only when its request ends. Snapshot requests now
start with one chunk: 14.7 s instead of 18.8, one run each at a load of 80.

One mass heal never finished. The learner's scheduler was blocked in
`SimpleQueue.get(timeout=0.005)`: in CPython 3.11, a timeout that expires between a spurious wake-up
and the next wait turns negative, which means forever. A loop with a timeout of 1 µs hangs within
1,000 calls. `queue.Queue` does not.

## The reconfiguration hold

`heal_time.py churn --sources 3 --learners 5 --state-mib 32 --link-mbit 32`: 8.5 s copies, 17 to 19
kills in 90 s, two runs each, the three values at the same time.

| Hold | Mean heal | Longest heal | Epochs | Aborted transfers | Goodput |
|---|---|---|---|---|---|
| 0 s | 9.0, 9.3 s | 9.3, 10.2 s | 37, 38 | 53, 55 | 0.652, 0.536 |
| 1 s | 9.9, 10.1 s | 10.4, 11.0 s | 35, 31 | 56, 49 | 0.630, 0.526 |
| 5 s | 12.0, 12.5 s | 16.0, 32.1 s | 24, 23 | 39, 35 | 0.595, 0.509 |

An abort costs almost nothing, since the learner keeps its chunks, so a hold only delays
admissions. 1 s stays the default: it costs 2 to 3% of goodput under this extreme churn, and lets
learners that finish together share an epoch.

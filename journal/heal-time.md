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
remove it, a learner must receive the update during the all-gather. That has not been built.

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
stalls of 5.5 and 8.8 s and the old code none above 2.7 s. They were not traced and did not recur.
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
| Prefetch the running all-reduce's finished ranges, and verify them against the manifest after the commit | Sound, and the only option that improves both figures: by up to U/L. It needs the collective to publish its progress and a fetch without a manifest. Not built. |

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

On 32 separate machines with deep queues, the source's uplink collapsed: 7 learners were not done
after 170 s, and the service removed the source as silent. An upload gave up its slot after 1 s or
once the kernel had its bytes, so each late upload admitted another. A slot now lasts while TCP
acknowledges bytes: 83 s there, 1.7 times one heal. Learners also drop streams while responses wait
more than 150 ms in queues; that has been run only on the local links, where it changed nothing
measurable (one heal through 5 s queues: 1.07, 1.11 against 1.17, 1.09).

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

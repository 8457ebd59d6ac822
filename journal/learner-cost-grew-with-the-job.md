# A learner's threads and work grew with the job

Model testers found this on one machine and on a cluster. With 120 to 1,024 groups, a learner had 160 to 333 threads, and 32 learners on
8 cores never caught up with steps of 1.7 s. After a power loss, 40 groups replayed their log five times more slowly than they had trained it.

## Causes

- Each of eight feed threads ran a download with up to 32 threads, and the chunk server had one per connection.
- An old update is spread over all holders. Each download probed them all again, and then sent each a request for 16 to 48 KiB.
- The scheduler iterated over all sources after each exchange and every 5 ms.
- Each epoch opens every transfer again, and each `OpenTransfer` had the addresses of all ranks.

## Changes

All figures are CPU time in the learner, on 4 cores of a shared virtual machine with real members. The job is the tester's: updates of 1 MiB,
a backlog of 40, and a copy of 3.5 MiB whose cost is included. Each cell is one run.

| Code | ms per update at 4 groups | At 128 groups | Threads at 128 groups |
|---|---|---|---|
| 0.6.0 | not run; the tester had 17 | 106 | 126 |
| Shared threads, remembered stripes, no iteration over all sources | 33 | 81 | 44 |
| and bundles, with the normal switch interval for small requests | 21 | 33 | 44 |

After a power loss, 40 groups on those cores with a log of 100 updates saved their next step after 18, 20 and 33 s, with 2.3, 2.5 and 4.0 s of CPU per member.
0.6.0 took 144 s and 14.1 s in one run. Of 32 learners among 72 groups, the observed one had 31 threads, and was admitted 29 s after the start of a copy of 20 s.

The guess was that the probes were most of the cost. Without a job, remembered stripes cut 111 exchanges per update to 38 at 128 sources, and
91 ms to 39, against 9 ms at 4 sources. But an exchange costs 0.8 ms here, nearly all of it in thread wake-ups and system calls, so one request
per third holder is still too many. The switch interval of 0.1 ms, which each transfer set, makes waiting threads spin: 49 ms with it and 31 ms without.

A *bundle* is a virtual object whose chunk i is chunk i of several updates, so the scheduler's handling of dead, slow and corrupt sources applies unchanged.
It is optional: what no responsive source offers for all its updates is then fetched per update, and only that fetch reports missing data.
A response names the source's stripe of each manifest, so a bundle ends where the holders changed. Jobs of up to 14 sources use none, since they may have parities.

A hard limit on threads lets a frozen source starve the others. So a source gets at most 16 of the 26 threads, and requests to an unresponsive one wait
for its running request and share that timeout. A server refuses chunks once its upload threads are busy, and ends another client's upload that has stalled for 3 s.
A learner thus has 26 + 12 + 8 + 2 threads beyond a member's 8 to 10, and up to 7 more that hash a large state.

| Rejected without a run | Why |
|---|---|
| The service sends the holders of each epoch | The probes cost one round per layout, and need no history of epochs. |
| Exchanges without threads | The handshake and the bulk receive block, and the chaos hooks depend on that. |
| Transfers survive an admission | The epoch fences each request, and the brief asks for a wait or an explicit abort. The service now sends only changed addresses instead. It still logs each transfer with the ids of its sources. |

## Costs

| Benchmark, on 4 loaded cores | Before | After |
|---|---|---|
| `heal_transport.py heal --size-mib 1200 --sources 2`, GB/s, 12 alternating runs | 3.2 (2.7 to 4.0) | 3.0 (2.5 to 3.9) |
| One group heals 15 on links of 50 or 25 Mbit/s, s; both versions at once | 17.5, 16.5, 17.8, 17.5, 16.8 | 18.9, 22.3, 15.7, 17.8, 17.0 |
| A heal beside a saturated all-reduce of 23 groups, over its ideal; both at once | 1.29, 1.14, 1.40 | 1.24, 1.55, 1.33 |

In the second row, the median copy became faster (12.4 against 13.6 s) and the slowest did not. The two slow runs admitted their learners in several epochs.
The third row is `heal_time.py single --sources 23 --state-mib 22 --gradient-mib 5 --link-mbit 20 --queue-ms 100 --compute-seconds 0.8`. A step is a third of
the ideal, which explains the spread. The ratio of 2.5 from a cluster did not reappear, and nothing was changed for it.
The first row has scrypt disabled in both versions: the benchmark times the first handshake, whose key derivation otherwise halves its figure.

**Open.** A bundle has at most 12 MiB, so updates above 6 MiB (4 MiB with a shard below 64 MiB) still take one request per third holder, and at most one per chunk.

Tests: `tests/healing/test_many_sources.py` and `tests/scenarios/test_transfer_sources.py`.

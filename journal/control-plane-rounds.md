# Where a round of 131,072 ranks goes

**Problem.** A round of 16 x 8,192 had a p99 of 233 to 337 ms against a target of 150 ms, and one of 2,048 x 8 had 126 ms against 100 ms.

## Large groups

The leaders recorded their wall and CPU time at each phase of `large_groups.py 4x8192`, on 12 reserved cores of a busy machine. Times are in ms since the first
leader learned of the previous commit. The first three columns are those of the median round.

| Phase ends, before | Half of the leaders | Last leader | Last leader, worst round | A leader's time in the phase | Of which computing |
|---|---|---|---|---|---|
| All `Reduced` have arrived | 42 | 47 | 82 | 41 | 41 |
| All `Applied` have arrived | 101 | 106 | 134 | 55 | 55 |
| The acknowledgement is sent | 111 | 117 | 143 | 10 | 10 |
| The commit has arrived | 136 | 138 | 184 | 33 | 19 |

| Phase ends, after | Half of the leaders | Last leader | Last leader, worst round | A leader's time in the phase | Of which computing |
|---|---|---|---|---|---|
| All `Reduced` have arrived | 28 | 29 | 63 | 27 | 19 |
| All `Applied` have arrived | 59 | 61 | 97 | 30 | 30 |
| The acknowledgement is sent | 69 | 70 | 105 | 10 | 10 |
| The commit has arrived | 90 | 90 | 124 | 23 | 12 |

There is no long tail: the leaders compute. They wait only for the first replies, and for the service's sync and broadcast of 0.8 MB.
The limit of one level of aggregators is about 25 ms. A leader has 128 connections, and two writes and four reads on each at 30 µs, and must decode and encode 16,384 checksums.

| Version | Leader's CPU per round, ms | Round p50, ms | Round p99, ms |
|---|---|---|---|
| An object per reply | 125, 140 | 133, 148 | 165, 191 |
| Replies as columns, and aggregators that select each rank's checksums | 75, 93 | 93, 111 | 125, 150 |
| And lists by rank in the leader, and no decoding of a known commit | 71, 69 | 88, 87 | 110, 100 |

The versions alternated twice. Within each row, the two changes were not timed separately.

**Wrong guess.** The columns were expected to leave 55 ms. A profile then showed 100 to 170 ns per element even in loops of one bytecode or in C, which are cache misses on
objects that a step touches once. The leader's table and links therefore became lists by rank. They gained less than the columns, but removed a pass over
all links after every 64 commands, which had set the p99.

**Failed.** `array("q")` and `any(map(flags.__getitem__, ranks))` were slower than a list and a plain loop, which Python 3.11 specializes.

**Columns are compared as bytes.** `0.0 == -0.0`, so a column that looked constant could have changed the sign of a summand.

**The stand-ins send full columns** of every field that differs in a real job. Their own values are equal, so the aggregator's encoding would have flattered the leader.

**What remains.** Decoding the columns takes 15% of a round, frames and system calls 20%, and counting replies 13%. Ordering the checksums by rank and finding the slowest rank take 10%.
A second level of aggregators would remove the frames, and checksums as one byte string the decoding. The latter changes every stored record.

## Many groups

A profile of the service at 2,048 x 8 gave 68 ms of CPU per round on a loaded machine.

| Part | Share of the service's CPU |
|---|---|
| Recording acknowledgements | 19% |
| Passing messages from a tunnel to that code | 17% |
| The periodic review of all groups, about 25 ms every 0.3 s, which sets the p99 | 16% |
| Decoding | 14% |
| The commit, its sync and its broadcast | 14% |

The service now takes an aggregator's acknowledgements as one run, and gets their equal checksums once. That was not timed alone.
The leaders of the benchmark need 0.5 ms each, or one core-second per round. On the ten cores of the earlier measurement they were the limit, and not the service.
The leader of a single rank became about 9% more expensive (286 against 313 µs per round, in the least disturbed of three pairs of runs), probably since it also reads its replies as columns.

**No gain is shown for many groups.** The final runs, in [Performance](../docs/performance.md#many-groups), are slower than the earlier ones, and twice as slow at 2,048 x 64. The machine's load
was then above 100 on 32 cores, and that run also had a viewer. Three pairs of simultaneous runs of the old and the new code all timed out under that load, so a regression is not excluded.
The next step is to compare them, and to run 16 x 8,192, on 32 idle cores.

A restart spends 38% in handshakes, 16% in imports and 14% in reviews. **Failed:** disabling the garbage collector before the first import gained nothing (400 against 399 ms).
Typer and pydantic take half of the imports, and avoiding them would need a second parser of the command line.

## Launchers that start together

Of 16,384 launchers that started within 2 s, 43% of a sampled eighth had a status after 55 s, and that share had stopped growing. Counting the outcomes of their connections showed why. The service's accept queue
and its running handshakes held several seconds of work, and a launcher gave up after 2 or 5 s. It then asked all addresses for the active service, which added a handshake that it abandoned too.
The service paid for all of them, and completed almost none. Some launchers then settled on the standby, which had answered.

A launcher now keeps its request for 30 s, and meanwhile asks only the other addresses. On the same loaded machine, all had a status and a rendezvous after 25 s.

The interval of status refreshes depended only on the group count, so the 16,384 launchers of 16 groups would have got 25,000 statuses per second. The status now tells them their number.
Such a job has no aggregators at the service, which needs two open files per launcher.

## Histories

Three costs were quadratic in a group's size. A rank recorded an empty checksum for every lower rank, which is 3 GB per step at 16 x 8,192. The checker compared a whole
acknowledgement once per rank, and sent all checksums to each rank's recomputation. Removing the last one halved the check's CPU time, from 332 to 160 s.

## The service's aggregators in the simulator

The simulator runs `ServiceAggregators` and `Uplink` unchanged, with their coroutines on its clock. The aggregator's process and the leader's end of a move are models.
No seed found a bug. One case is slow: a restarted service does not know the leaders behind a paused aggregator, so it cannot recall them, and they reconnect after 2 s of silence.
With 2,048 groups, that restart took 3.7 s and removed no group.

## On an idle machine

The runs above shared an overloaded host, and suggested a regression with 2,048 groups. Three alternating runs on 32 idle cores, before and after all these changes together, show none.

| Figure | Before | After |
|---|---|---|
| 16 x 8,192, round p99, ms | 204, 188, 200 | 111, 121, 124 |
| 16 x 8,192, group loss, s | 0.50, 0.48, 0.51 | 0.54, 0.57, 0.61 |
| 2,048 x 8, round p99, ms | 82, 81, 102 | 72, 107, 80 |
| 2,048 x 8, restart, s | 3.6, 2.4, 2.9 | 2.6, 2.8, 2.7 |
| `storm-1000.toml`, one pair on 14 cores, s | 1.37 | 1.40 |
| `peer_workload.py --cases step`, ms | 255, 257, 257 | 257, 260, 255 |

The takeover of 2,048 x 64 took 6.0 and 7.7 s, where 3.4 s was once measured with launchers that started at 800 per second. It was not compared with the older code.

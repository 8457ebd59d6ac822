# Monitoring

## Watching must not slow commits

The HTTP server shares the service's event loop. A thread would share the GIL anyway, and a
process would need its own supervision and could report health while the service hangs. Neither
was built. One task samples the status each second; each format is encoded and compressed lazily,
once per sample.

Thread CPU time per sample (median of 15, synthetic status, full 6 h series):

| Groups | Status | Dashboard JSON | gzip level 1 | Metrics | Bytes, plain / gzip |
|---|---|---|---|---|---|
| 256 | 0.6 ms | 0.4 ms | 0.7 ms | 0.6 ms | 80 kB / 25 kB |
| 2,048 | 5.5 ms | 2.0 ms | 2.7 ms | 1.5 ms | 393 kB / 80 kB |

Only the first column is paid without viewers. Encoding per request would cost 100 viewers 170 ms
per second at 256 groups and a whole core at 2,048 (computed from the table, not run).

`benchmarks/monitoring_overhead.py`, alternating 0 and 100 viewers, on 32 cores with a load
average of 50 to 140 from other work:

| Setup | 0 viewers | 100 viewers |
|---|---|---|
| 256 groups, 200 ms computation, ms/step | 202.0, 201.7, 200.5, 201.0, 230.6 | 201.1, 201.1, 200.8, 200.7, 200.9 |
| same runs, service CPU % | 20.7, 22.1, 22.7, 25.5, 18.7 | 25.4, 28.1, 28.7, 29.7, 26.0 |
| 256 groups, no computation, commits/s | 52.7, 51.2, 35.6, 18.8, 30.8 | 49.1, 43.7, 22.7, 21.4, 44.6 |
| same runs, CPU ms/commit | 11.7, 12.7, 12.5, 14.0, 12.7 | 12.8, 13.1, 14.6, 15.6, 12.3 |
| 2,048 groups, no computation, commits/s | 5.6, 4.5, 3.2 | 5.7, 4.0, 4.0 |
| same runs, CPU ms/commit | 152, 170, 172 | 154, 176, 190 |

The first attempt measured only the runs without computation. Their commit rates vary threefold
with the machine's load and prove nothing; repeat them on an idle machine. The CPU figures are
steadier: 100 viewers cost 4 to 7% of a core. With computation the pipelined commit hides that.
Server-sent events would save the request parsing; they were not tried, since polling gives the
unreachable state and reconnection for free. Nothing limits a client that polls in a tight loop.

Every transfer lists its sources, so the status is quadratic in a mass heal: 1.2 MB with 100
learners among 2,048 groups. The dashboard gets at most 32 transfers, problems first (0.6 MB).

## Goodput

Differences of counters sampled at 1 Hz alias: 0.7 s steps alternate between one and two steps per
sample, and 40 s steps give spikes between zeros. The status therefore has the age of the last
commit, and a point is (commit time, step, contributed batches). Any two points give an exact rate,
so thinning the series is just dropping points. Halving the older half of one list was rejected on
paper: resolution would fall exponentially with age. Two rings (1 s and 30 s) are simpler.

## Access

Browsers speak Basic, and Prometheus both Basic and Bearer, so the server accepts both and needs no
login page, cookie or token in a URL. The weakness is that HTTP exposes the job's token, which the
control protocol never sends. A derived read-only token would fix that, at the price of a second
secret to distribute.

## What real runs corrected

- A job stalled with one live group showed "3 / 4 groups in the epoch, 3 contribute", because the
  epoch record still lists failed groups. The headline now counts responsive members.
- 100 healing groups pushed the one absent group out of the bounded table. Healing groups sort last.
- A heal test saw no transfer bytes: with equal initial states the learner replayed from its own
  step 0 and copied nothing. The test members now start from random states.
- A port from `bind(0)` was taken by one of 2,048 members before the service bound it. The tests
  choose ports below the ephemeral range.
- In the first design of the alert for "no progress", the age of the last commit is absent after a
  service restart. The documented expression uses `changes()` of the saved step instead.

The screenshot is 256 groups of 8 lightweight members after 124 s: 32 groups killed and healed, then
three more killed and one paused, with one group given a longer computation.

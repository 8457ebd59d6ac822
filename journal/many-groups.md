# The service with thousands of groups

**Problem.** With 2,048 groups of 8 ranks and one launcher each, `benchmarks/many_groups.py` measured a round of 156 ms, a group's loss of
0.9 s and a takeover of 28 s. The idle standby used a whole core. The first table has one run of each version, with a sampling profiler in the
services, on 12 cores of a loaded machine. The runs did not alternate, so small differences mean nothing.

| 2,048 x 8 | Round p50, p99, ms | Service CPU per round, ms | Group loss, s | Restart, s | Takeover, s | Standby's cores |
|---|---|---|---|---|---|---|
| Before | 156, 217 | 157 | 0.91 | 2.9 | 28.1 | 1.00 |
| Flat, without quadratic work | 122, 232 | 121 | 0.50 | 2.3 | 3.2 | 0.28 |
| With aggregators | 99, 135 | 64 | 0.38 | 2.4 | 3.8 | 0.06 |

The first restart also compiled its modules, which took 0.3 s. [Performance](../docs/performance.md#many-groups) has the final figures.

## The flat design

The profiles gave each change's share. The changes were not timed separately.

| Cost | Share | Change |
|---|---|---|
| A standby built a state of 2,048 groups for every launcher's request. | 13 s of the takeover | It caches that status. |
| Every probe and vote had a handshake. | 6 s of the takeover | The connection stays open. The state machines still see one session per vote. |
| Every first vote had the epoch record, and every report had the restore points. | 2.3 s of the takeover, 0.4 s of the restart | The standby copies the record from the service. Equal records travel as bytes, and are decoded once. |
| Each report made the service review all claims, and search a claim's groups. | 0.5 s per takeover for the search | The review is skipped while reports and claims are unchanged, and the search is binary. |
| Each acknowledgement had 128 strings to decode, hash and compare. | 26% of the service at 2,048 x 64 | The value travels as bytes too. |
| Every launcher's status was compared four times a second. | 18% with 16,384 launchers | Only those of a changed group are, unless something changed for all. |

A flat round still cost 59 µs per group, half of it in one read and one write. That cannot reach a p99 of 100 ms.

## Aggregators

The leaders use the aggregator of large groups. A session always starts directly, so a recovery needs no aggregator, and costs what it did.

**Failed: a move as a reconnection.** It needed no new message, and passed all tests. But the end of a session makes the service distrust that
group's disk, so every batch of moves would have cost a checkpoint, and the reports kept the service in its scans for seconds. A move now
keeps the session: both sides end the direct connection with a marker, and hold the tunnel's messages until it has arrived. A recall is still a reconnection,
and costs one checkpoint.

**Rejected: a grace period for the groups of a silent aggregator.** It would miss a leader that cannot reach a healthy aggregator. The service
recalls each silent leader instead, which needs no evidence about the aggregator. It moves leaders only after it has reached their host's port.

**Failed: one such probe.** During a restart with 16,384 launchers, 24 of 32 probes timed out. Those aggregators were never used, their
launchers went direct, and after the next takeover some had no status for 60 s. The probe is now repeated, and launchers do not depend on it.

**Failed: recalling every silent leader.** In `storm-1000.toml`, overloaded leaders fell silent during an epoch change. Five lost their sessions to recalls, the
proposal was repeated, and the change took 1.31 s. A leader now ignores a recall just after its own stall, and that change's stall was 0.38 s.

## Launchers and ranks

One subscription per group would have needed a server in the group's first launcher, with a second path for every status field, the
rendezvous and the pool. Tunnels keep all three unchanged, and leave the service 32 connections instead of 2,048. The price is that a cold start has no
aggregators, since they start with the first epoch: each launcher then makes several handshakes of 0.35 ms, and keeps its direct connections until they break.

16,384 launchers that started within 2 s had no status after 60 s. They completed about 65,000 handshakes, and each request then timed out
after 2 s. The timeout now grows with the backoff. That was not enough: with `--launcher-rate 8192`, the start again did not end within 90 s, although the job kept saving steps and lost no group.
The remaining cause is unknown. The benchmark starts 800 launchers per second.

**Failed: 128 statuses per loop iteration.** It kept statuses from delaying commits. With half a core, some of 16,384 launchers had no status 95 s after a restart.
The likely cause is that slow iterations made statuses late, so that launchers took their aggregators for silent and connected directly. A batch now grows with the time
since the last one, and an aggregator's probe has 5 s. With both changes, all had a status after 16 s.

A rank asked the service for its leader at each start of its group. In a large job its launcher now names a reserved port. Small jobs keep the query,
which also releases a rank whose leader has left.

## What was left as it is

`disk_epochs` has at most one entry per group, about 6 bytes. An old disk may return at any time, so no entry can be dropped safely.
A review of a pool of 16,384 machines takes 72 ms every 4 s, and its part of a status has 2.5 MB.

# An overloaded pool moved live machines

**Found by** a model tester on a cluster (limit-7, K107). During a resume, a pool of 1,024 launchers called live machines absent 292 times in 22 s, undid 27 moves, and ran two ranks twice.

## Causes and fixes

| Cause | Fix |
|---|---|
| One unanswered probe made a machine absent after 2.5 s, whatever the load. A healing group is often not responsive, so nothing outweighed the probe. | The short timeout needs a second sign: a closed connection, or members that were in an epoch. Otherwise it is 10 s. |
| The pool ignored that other machines, or the service itself, were late too. | The timeout is three times the longest delay of the last 10 s that this machine, or two machines, have had, up to 30 s. One slow machine extends only its own. |
| If a probe was already overdue, one late heartbeat of the group completed the absence. | The silence counts from the last response of either. |
| A new service filled vacancies while slow launchers were still reconnecting. | The arrival of a launcher with running members delays that, as the end of a partition does. |
| K34, `simulate --pool` seed 112: a standby knew a machine as a spare from before the service had started. The machine returned within 2.5 s, so it was no new arrival, and the standby sent it its old state. | A machine that reconnects with a position from another service arrives again. |
| Seed 19, once the timing had changed: a late report on a replaced connection displaced the new one, which stayed open. The machine was then absent while it kept a position. | The service closes a replaced connection. |
| Without `--failure-domain`, groups were scattered over hosts with several launchers. | Such a host is the planner's domain. |

## Options

`check_overloaded_resume` cuts the power, and then pauses each machine for random times during 50 s. The table has the seeds, of 12, in which a machine moved.

| Rule | Pauses up to 6 s | Up to 15 s |
|---|---|---|
| 0.6.0 | 8 | not run |
| Only the 10 s | 0 | 5 |
| Only the measured delays | 0 | 0 |
| Both | 0 | 0 |

The delays suffice there, because the pool learns them during the 30 s in which it keeps all positions. The 10 s cover the onset of a load without that period, as at a job's first start or in a growth.

The kernel's acknowledgement of a probe would separate a slow machine from a dead one at once. It was not built: a frozen launcher also acknowledges, and so does a proxy.

**Cost.** A machine that falls silent while it heals is replaced after 10 s instead of 2.5 s. For 10 s after a partition or a pause of several machines, a loss may also take that long to be replaced.

**Limit.** A training machine whose launcher and members both stop for over 3.5 s, without any earlier delay, equals a lost one and is replaced. A replaced machine runs its ranks until it hears of that, and they are fenced.

**Seeds.** `simulate --pool` passes seeds 0 to 199. Seed 211 fails as it did before this change: a standby takes over in a partition, and replaces two machines that it cannot reach. It is an expected failure now.

**Tests.** `tests/pool/test_absences.py`, of which 10 cases fail without the fix. Every fourth seed of `simulate --pool` ends with the overload.

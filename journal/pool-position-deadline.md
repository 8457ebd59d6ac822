# Design: a position has a deadline for progress

**Problem** (stall-2). The pool knew only unanswered probes, and a launcher answers them while its program, its disk or its links hang. A job at its minimum then stalled for good beside an idle spare.

## The rule

`pool/deadlines.py` derives, in each review, why each complete group does not train. The clock runs while the reason and the machines stay the same. When it expires, one machine is exchanged with a spare.

| Option | Outcome |
|---|---|
| A deadline for joining an epoch, extended while the heal advances, as the tester proposed | Rejected by reasoning. A ready group may wait for any time for a quorum, a recovery or the end of a backoff. The clock instead runs only on a named reason, so a copy of any length has no deadline. |
| One timeout for all reasons | Rejected. A failed probe is evidence, and a silent start is not. 30 s would end slow starts, and 120 s would double the 60 s of P5 for a known fault. |
| The service measures the starts | Rejected, since a takeover forgets them. The launchers report theirs. |
| The service alone decides that a group is absent | Wrong: a program between two Replicas is absent for any time, and a restarted service does not know that it has closed one. The launchers report that phase. |
| Cordon the machine | Rejected. In a group of several machines the choice may be a guess, and a cordon needs an operator. The machine becomes the last spare to be used. |
| The smallest cover of the failed links, which the service already computes | Rejected by reasoning. It prefers members, so its choice between the ends of one link alternates, which would restart the clock. The pool blames the end with more failed links, and then the higher index. |

Three guards protect healthy machines. The timeout is at least five times the slowest start, and doubles with each exchange at a position, so any finite start succeeds in the end. Nothing is exchanged without a spare. Nothing is exchanged if more groups are delayed than connected, as when a shared file system hangs or the service is cut off.

**A wrong guess.** The first rule considered only groups with a step left. The new scenario of `simulate --pool` (seeds 69 and 145) isolated a machine whose loop the job then passed, and it was never replaced.

## Measurements

These are single runs of the tester's scripts, seven at a time on four cores, with three groups of one machine and `min_replicas=3`. Before the change, each job stalled for the whole wait of 150 to 180 s.

| Fault | Next steps after |
|---|---|
| The spare's `fsync` hangs | 42 s |
| A machine reaches only the service | 42 s |
| The spare's program hangs before its Replica | 120 s |

In the same job, a spare whose start took 100 s kept its position beside another spare, and so did a machine that evaluated for 160 s between two stages.

**Costs and limits.** The last case misses the 60 s of P5, since it equals a slow start. A healthy machine whose start takes over 120 s in a stall, or 300 s otherwise, and also five times as long as every other start, is exchanged once or more. A group of N machines without a distinguishing sign may need N timeouts. A new service restarts the clocks.

**Not built.** Each standby that launchers reach may still move machines while no service works. A rule for one standby needs their agreement, which a partition prevents. The machines' fence and their preference for one service remain the protection.

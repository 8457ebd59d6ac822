# Machines are a pool

## Problem

A launcher had a fixed index, so a dead machine idled its group until a person started a replacement. Two dead machines of
15 cost 37% of the throughput, and four stalled a job whose other eleven machines could have formed three groups.

## Where assignments live

| Option | Outcome |
|---|---|
| A table of machine ids in each epoch record | Not built. With 2,048 machines, ids of 6 bytes add 12 KB to a proposal that 256 groups sync in each epoch change, and spares and cordons belong to no epoch. |
| Records in the service's log | Not built. A standby has no copy of that log, so they would not survive a takeover. |
| A record on each machine, from which any service rebuilds the table | Chosen. It is how the groups already remember the history. |

The existing proofs tolerate replaced and empty disks, so the pool only has to keep them satisfiable. It therefore never
needs consensus, and its rules concern votes: which rank 0 may move, and how many may be empty.

A fence by terms was the first design. It has two faults. A service with an empty log learns the highest term from the
leaders, which do not start before they are assigned. And a standby's failed takeover would leave machines with a term that
the working service never reaches. The fence is the newest epoch instead, which a superseded service cannot raise.

## What the simulation found

`epochfence simulate --pool` destroys no disk, so each job must converge without an operator.

- After a power loss, a spare with an old directory took a position just before the machine with the newest one had booted.
  The job resumed, but with a voter that had been replaced (6 of the first 128 seeds). No vacancy is now filled during the
  30 s of a cold start, not even by a machine that has a disk for it.
- The planner took donors only from groups that were more broken than the target. If the only donor held a vote that could
  not move, nothing happened, although the target's machines could have moved to that donor (seed 136). Every incomplete
  group is now a donor.
- During a partition, the stalled service dismantled groups on its side, which then resumed just before their machines moved
  (2 of 150 seeds). In a stall, moves now wait until the set of machines has been stable for 3 s.

Real launchers found that a drained group passes through the same phase as a finished one, so a cordoned machine was never
replaced. The pool now asks whether the program has closed the current run.

## Liveness of machines

A heartbeat every 0.5 s from 2,048 launchers would take about 12% of the service's core, at 30 microseconds each. The
service instead probes only spares and the machines of disconnected groups at that rate, and the others every 10 s.

## Goodput after a takeover and a power cut

With 70 machines, the status showed 66% where the members had recorded 73%. The first service restarted on its old incident
history, and opened an outage from its last step. It corrected that once it had copied a standby's history, but the standby
kept its copy, since the larger loss of two ongoing versions wins. The service now ends the wrong incident with no loss and
opens another. The first guess, that its higher term outranked the standby's clock, was wrong: clocks compare by training time.

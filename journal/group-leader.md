# One leader per group, always

## Problem

The design asks for three things that all concern a group rather than a member: whole-group
admission, ranks that see one sequence of steps, and a relay at 2,048 members and beyond (the probe
measured a 64 ms barrier at 2,048 connections against 5 ms at 256; the target is 30 ms).

## Options

| Option | Verdict |
|---|---|
| Every member talks to the service; a relay is added above some size | Two code paths, and "apply only once all ranks hold the attempt" costs a second service round trip per step. The barrier alone misses the target by 2x. Not built. |
| Rank 0 always leads; other ranks execute its commands | One path. The service knows only groups. One command sequence per group makes "ranks move together" true by construction. Chosen. |

Costs: a step has three round trips inside the group, and a reset of a connection inside a group is
handled as a failed group, not resumed. Only rank 0 syncs terms, epochs and acknowledgements; the
other ranks' synced stripes stand for theirs. A group whose rank 0 lost its disk counts as blank.

## Heartbeats under a held GIL

| Option | Verdict |
|---|---|
| A Python thread | Silent while a C call holds the GIL. |
| A native thread | Needs a compiler at install time, and a lock shared with asyncio's writes. |
| The whole runtime in a second process, with shared memory | The checksum must still read the trainer's memory, so a thread remains; every buffer becomes shared memory. |
| A small watchdog process that speaks only when the event loop does not | No steady-state traffic; it reads the member's state in `/proc`, so SIGSTOP is still silence. Chosen. |

## One gradient buffer

A speculative gradient of step s+1 could need a second buffer beside the retained one of s.
`submit_gradients` instead waits for the outcome of s before it copies, which it had to do before
the all-reduce anyway. Wrong first version: when that wait raised `StepRefusedError`, the step was
yielded again on that rank alone, so ranks with a collective per step went off by one. The rare
path now keeps a private copy.

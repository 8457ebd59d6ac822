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

## From a death to the next epoch

Traced through the histories of 8 groups of 1, killed during their computation. Milliseconds after
SIGKILL, medians of five kills on a shared machine:

| Variant | State | Process reaped | `Propose` | `ProposalSynced` | Epoch logged | `Directive` |
|---|---|---|---|---|---|---|
| Closed socket, then a probe | 1 MiB | 16.5 | 17.3 | 19.4 | 21.3 | 22.1 |
| | 256 MiB | 26.0 | 26.9 | 28.8 | 30.9 | 31.7 |
| Notice of the watchdog | 1 MiB | 14.3 | 4.5 | 6.6 | 8.6 | 9.1 |
| | 256 MiB | 24.1 | 3.7 | 5.6 | 7.4 | 7.9 |

The guess was that the probe and the two syncs dominate. They take 5 ms. The rest is the kernel,
which frees a process's memory before it closes its files, so the delay grew with the state.

| Earlier signal | Verdict |
|---|---|
| A pidfd, or `waitpid` in the launcher | Fires after the memory is freed, too. Not built. |
| `PR_SET_PDEATHSIG` | Late whenever the parent thread happens to be the one that frees the memory. Not built. |
| The watchdog shuts down duplicates of the member's sockets | A stopped watchdog would hide a death. Not built. |
| A robust mutex that the event loop's thread holds and the watchdog waits for | Released before the memory. Chosen. |

The closed socket remains the signal when the watchdog dies with its member, as in a killed
container.

## A step without computation

One group, 1 MiB of gradient and 2 MiB of state, on an idle machine. Milliseconds after the
`Directive`, medians of 300 steps in the best of three runs, with the tracing's own cost:

| Until | ms | Work |
|---|---|---|
| `Computed` at the leader | 0.78 | Saved copy 0.28, gradient copy 0.25 |
| `Reduced` | 1.26 | The mean of one contribution, on a lane's thread |
| Update applied | 1.84 | `apply_update` 0.39 |
| Stripe synced | 3.53 | Seal 0.19, direct write of 1 MiB 0.97, sync 0.17 |
| `Acknowledge` sent | 4.15 | Write and sync 0.33 |
| Next `Directive` | 4.74 | The service's sync 0.2 to 0.4 |

The ten handovers between threads and the two messages add up to about 1.2 ms, and none exceeds
0.3 ms. The three syncs cannot overlap: a synced acknowledgement states that the stripes are
durable, and a commit record that the acknowledgements are. All but the all-reduce, the gradient
copy and the apply overlap the next computation in a real job. Nothing was changed:

| Tried | Result |
|---|---|
| A `SimpleQueue` and a thread in place of the executor and `wrap_future` for the memory files | 105 to 48 µs per write, 1% of the step. |
| `wal_autocheckpoint` of 32 or 64 pages, so that the service's log stops growing sooner | The first 1,000 commits take 0.18 ms instead of 0.40. Later ones have a higher mean, 0.59 against 0.40 ms on a shared machine. |
| `locking_mode = EXCLUSIVE` | No difference. |

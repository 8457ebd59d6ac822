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

## A machine that knows no live service

In a run with 70 machines, two with empty disks waited for the lost `serve` beside a standby that had taken over. A broadcast was
rejected, since it crosses no router and reaches unrelated hosts. A TCP listener on the quorum's port would take that port from a
`serve` on the same host. The machines with a standby instead store the pool's hosts, and send them UDP datagrams. A new service
could not do that alone, since it knows no machine that was absent at its takeover. A host that was never in the pool remains unreachable.

At first a launcher listened only until its first status. Then a run lost both standbys, and the service just after it had started two new ones.
Three launchers had not learned their addresses, and stayed outside the pool. A launcher now listens during every stall or outage.

## The end of a partition

The wait of 3 s before a move applied only in a stall. When a partition ended, the first groups to reconnect ended the stall, and the
pool moved machines 0.1 s before their groups' launchers reported (seed 136). A running process of an absent machine now defers all
assignments. A decision that precedes every sign of the partition's end still restarts that group, as it must if the partition lasts.

That seed also reported two copies of a chunk, which was a wrong alarm: a rank of an earlier round had joined the new leader and held the
third copy, while the invariant read its successor's disk. The invariant now asks the leader which processes have joined.

Seeds 48 and 52 showed that a takeover during a cold start ended the wait of 30 s. Launchers now report whether they have just
started on a stored job. Seeds 95 and 165 stalled on replacements that a service had proposed and the pool had discarded, which is a known issue.
Allowing only one empty leader at a time was rejected by reasoning: after two of four disks are lost, an epoch needs the syncs of all four groups.

## Ranks that wait for each other

| Option | Outcome |
|---|---|
| Each rank's CPU time | Not built. It misses a slow disk or accelerator, and spinning waits count as work. |
| The time in FSDP's forward pre-hook | Chosen to name the rank at once. It is host time, so it is no measure on an accelerator. |
| CUDA events around that hook | Not built, since it could not be measured here. |
| Exchanging the machines in turn | Chosen for all other cases. It needs no measure, and also corrects a rank that is named wrongly. |

## The loss at 2,048 machines

The guess was that the pool's policy caused much of the 1.02% lost to incomplete groups. It causes 0.01%: broken machines are 0.85%, and a
remainder of 3.5 machines on average is 0.17%. Each failure causes one heal, which is the minimum. The policy was therefore not changed.
The model charged 1.1 s for each loss, although survivors compute during its detection. Of 14 power losses among 20 groups with computations of 4 s,
eight cost at most 0.07 s, the four in the last 0.7 s cost 0.67 to 0.80 s, and two earlier ones cost 0.75 s for an unknown reason, on a loaded machine.

## Launchers that exited during an overloaded start

In a start of 70 machines at a load of 60, three launchers exited with 0 after a machine of their group had been moved. A paused service reproduces it: the leaving launcher gets no answer to its drain, and sends
SIGTERM to its rank, which releases the others. Their launchers saw exit code 0, and neither a connected group nor the end of the round, which the service relays.

Treating the relayed stop as an eviction was the first idea, but that message is what arrives late. A launcher of a pool now restarts released ranks unless the job has finished, the group is surplus, or the service
confirms a drain during which no other launcher of the group has stopped. A second exit of the same kind was found by a test: three evictions before step 0 counted as a crash loop. Evictions now count toward no limit.
A group's failures still count on all its machines, so a program that always crashes ends every launcher.

## The fault log of a pool's run

Launchers start the members, so the benchmark cannot wait for them. It opens a pidfd for the process that each history file names, which gives the exit code from Linux 6.15 on, and leaves the product unchanged.
A launcher's SIGKILL counts as injected only in a group that has lost a process since the last repair. One round with 18 machines passed with no missing evidence, and failed when one exit was edited to be uninjected.

## Needless kills in the checked run

The first checked run of 70 machines broke P6 eleven times in its first 6 s. The guess was that the service moved running machines while others arrived. It had not: a standby had.

| Cause | Evidence | Change |
|---|---|---|
| A new job's service counts as not working after 2 s, so standbys serve a pool of their own. One saw few machines, and gave two occupied positions to spares, whose launchers then displaced the holders. | The standby's log has both moves. A rehearsal on the same code had 15 such kills. | A standby that knows no job assigns nothing, since it can never create one. |
| A launcher left the service if a standby answered 0.3 s sooner. The service then found that machine absent. | The standby had most machines for 2 s, and the service found three absent. | A launcher stays with a stalled service that is only slow. |
| In a cordon's drain, the first launcher to restart ended the round, and a slower sibling killed its released rank. | One of the rehearsal's cordons, 0.2 s after the release. | Drained ranks have `--silence-timeout` to exit. |

The second change first held for only 0.3 s after a status. The next run started without a kill, but then shared its cores with other work at a load of 120 to 240.
The service paused for up to 8 s after a power cut, and launchers again split between two pools. One power cut took 113 s and the next over 120 s, so the run failed, and was stopped.
The change now holds for 10 s. A standby could also refuse to move machines while any active service answers it, but a service that only the standby reaches would then block every regrouping.

A rehearsal with 8 groups of 2 stalled when a rack took four groups' ranks 0. That is the loss of a majority, so that shape cannot pass.

## The time to replace a rack or a slow link

A slow link is named after 13 slow steps, which is 80% of the window, and its drain takes one more. With slow steps of 3.3 s that is 47 s, within the target of 20 steps.

After a lost rack, spares have their positions in under 3 s, the program starts in 1 s, and the heal takes two steps. Up to 5 s more pass if a rank 0 was lost: the new ranks
wait for one handshake timeout before they join. By the code, the service redirects them to the silent leader's address. Withholding that redirect, or repeating the query during the
connect, was not built.

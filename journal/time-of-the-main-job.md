# Where the time of the main job goes

## The question for many machines

The main job has 256 groups whose ranks hold 5 GB each. One machine with 128 GB holds three such ranks, so every full-size figure so far
had a one-level all-reduce over loopback, a shared disk and no tail. Only separate machines can show how long a step takes when 5 GB ranks
use the two-level all-reduce, how much of that is waiting for the slowest machine, and what a lost machine then costs.

Twenty machines are the smallest job with two levels and some margin, and check the method. The tail grows with the machine count, so the table
itself needs the full 256 groups.

## What ran

**The full job did not fit.** Its 2,048 ranks need 14 GB each, or 28 TB, and 8 TB were available. Two jobs therefore split its size:

| Job | Groups x ranks | State and gradient per rank | What has its full size |
|---|---|---|---|
| Wide | 256 x 1 | 5 GB and 1 GB | One rank's bytes, and its all-reduce with 255 others |
| Many | 256 x 8 | 0.625 GB and 0.125 GB | The number of members. A group's ranks share one machine. |

Each group had its own virtual machine with 6 AMD EPYC cores and 24 GiB, and the service had another. The links are tunnels with packets of 60,000 bytes that use the
machines' cores, and other tenants shared the hosts. All members were real processes that carried data, with encryption and default settings.
The computation is a sleep of 5 s, and the gradient's 48 tensors are submitted during its last two thirds. The update really changes every byte of the state.

```sh
machine_limits.py DIR --hosts ... --machine-index I
reference_deployment.py run DIR --groups 256 --group-size 1 --state-mib 4768 --gradient-mib 954 --gradient-tensors 48 \
    --compute-seconds 5 --copy-seconds 0 --warmup-seconds 60 --phases 130 10:10 130 --quorum ... --role ...
reference_deployment.py timeline DIR
```

This benchmark's update now uses all cores, as an optimizer does; its earlier runs used one. Its report also allows a crash to precede the service's plan by 0.1 s, since the three
crashes came 27 to 54 ms early and were counted as removals of healthy groups.

**The limit** is the step of plain training on the median machine: 5 s of computation, an update at the speed of a memory copy, and the part of a ring
all-reduce that the backward pass cannot hide. The link's rate is that of bare TCP, measured just before on all machines at once.

## The table

Each column is one run, and covers only the three fault-free steps that were complete in its first phase. Times are seconds from the first member's start of the previous
update. They include clock skew of tens of milliseconds. All three histories passed the checker, with every step recomputed.

| | Wide, 20 machines | Wide, 256 machines | Many, 256 machines, after the fixes below |
|---|---|---|---|
| **Step: typical; slowest** | 12.6; 12.7 | 28.0; 32.2 | 28.4; 29.2 |
| **Limit** | 10.5 | 16.5 | 17.0 |
| Step over the limit | 1.20 | 1.70 | 1.67 |
| Bare TCP, MB/s: slowest machine; median | 158; 224 | 70; 138 | 91; 133 |
| The limit's transfer on the slowest machine | 12.0 | 28.4 | 21.9 |
| **Phases: half; 90%; last** | | | |
| The previous update has arrived | 0.5; 2.4; 3.0 | 0.4; 3.3; 5.9 | 0.7; 3.7; 5.1 |
| It is applied | 0.7; 2.6; 3.4 | 0.6; 3.5; 6.4 | 0.9; 4.0; 5.5 |
| It is hashed and synced, in the background | 0.9; 2.9; 3.9 | 0.9; 3.8; 6.9 | 1.1; 4.3; 5.8 |
| It is saved | 4.04; 4.05; 4.05 | 6.91; 6.93; 7.03 | 5.80; 5.82; 5.98 |
| The gradient is computed | 5.8; 7.7; 8.5 | 5.7; 8.5; 11.5 | 5.9; 9.0; 10.6 |
| The all-reduce has ended | 13.1; 13.9; 14.0 | 28.5; 34.0; 35.1 | 28.1; 30.0; 32.5 |
| From the last sync to a member's commit: typical; slowest 1% | 0.078; 0.102 | 0.031; 0.091 | 0.042; 0.132 |
| **A member's mean seconds until 90% have the update** | 14.6 | 33.7 | 29.1 |
| Computing | 5.07 | 5.06 | 5.02 |
| Applying the update | 0.23 | 0.28 | 0.19 |
| Verifying the state, or waiting for the previous commit | 0.13 | 1.56 | 0.25 |
| Still in the previous all-reduce | 0.74 | 1.25 | 1.19 |
| In the all-reduce, while a gradient was still missing | 2.39 | 4.21 | 3.90 |
| In the all-reduce, after the last gradient | 4.60 | 17.68 | 15.86 |
| Finished, and computing the next step | 1.46 | 3.66 | 2.72 |
| **The median machine's counters** | | | |
| Cores of 6: member; all work; stolen by the host; idle | 0.75; 1.5; 0.4; 4.0 | 0.48; 1.1; 0.6; 4.3 | 0.75; 1.4; 0.5; 4.0 |
| Sending, as a share of its bare TCP rate | 60% | 52% | 58% |
| Disk busy | 2.2% | 0.1% | 0.2% |
| **Start: half; 90%; last** | | | |
| The program has created its state | 2.3; 5.0; 11.4 | 10.6; 15.0; 26.5 | 0.8; 2.3; 8.0 |
| Step 0 is saved | 13.1 | 30.0 | 10.6 |
| Step 1 is saved | 33.9 | 68.5 | 43.0 |
| **One lost machine** | | | |
| Heal of 5 GB and two updates, beside the all-reduce | 22.8 | 45.8 | 40.0 |
| Stall at the crash; at the admission | 5.2; 0.44 | Below the steps' noise | About 5; about 10, where steps vary by 4 |

## Why the last ones were last

In the wide job on 256 machines, they were in a row with a slower machine. All 16 members of a row finish together, and a row's delay follows the most starved machine in it (correlation 0.76 over
the 16 rows): the two rows that were 3.4 and 4.3 s late on average each had a machine that lost 3.3 to 3.6 of its 6 cores to its host, and those cores also run its tunnel.
No machine had more work, since all sent 71 to 75 MB/s. A late row then starts the next step late, which is 5.7 s of the last gradient's delay. Its update adds 0.5 s, and its computation 0.2 s.

The members mostly wait. The median link sends for about 7 s, idles for about 7 s until the slowest row has exchanged its operands, and then does the same for the results.
The step equals the time in which the slowest link can carry its 2 GB. Checksums, disks and the commit together are under 2% of the step.

## The first run of 2,048 members saved one step in four minutes

That run has no column, because it never had a step with all members. Fourteen healthy groups were removed on the way. The histories and counters showed three causes.

**Flows stalled at one segment per 200 ms.** In one attempt, seven ranks of every group had finished, and the whole network was idle for 50 s. One machine sent a steady 2.5 MB/s,
which is 33 KB per 200 ms to each of 15 peers. Pacing read the segment size from `TCP_MAXSEG`, but Linux limits that to half the peer's largest window, so a new connection reports
30 KB of its 60 KB. A fragment of that size stays corked by `MSG_MORE`, and the socket stays unwritable by `TCP_NOTSENT_LOWAT`, until a timer sends it. A window of that size has the same effect.
Eight ranks per link made the flows' shares small enough to reach this minimum. Pacing and the heal's window now use `tcpi_advmss`.

| One new connection with limits for 100 KB/s, on an unlimited link with 60,000-byte packets | Before, MB/s | After, MB/s |
|---|---|---|
| Only the sender is limited | 1.8 | 1,516 |
| Only the receiver | 0.5 | 1,739 |
| Both | 0.2 | 1,398 |

**Probes failed beside an all-reduce.** Probes start only while no all-reduce advances, but one that was still running when the next attempt began met saturated links. Its failures stayed on record,
and removed two healthy groups at the next epoch change, 84 s later. The service now ignores failures that arrive while an all-reduce advances.

**Two connections of one rank were silent for 45 s on an idle network.** I could not reproduce that with the same kernel, packet size, limits and 3% loss. A rank now logs the
kernel's counters of a connection that has been silent for 5 s.

Only the same 256 machines can show whether that job runs with these changes, since one connection in 15,000 was enough to stop it.
The second run is the table's last column. It removed no healthy group, and no connection was silent for 2.4 s. It had new machines and other changes of the all-reduce too, so the
two fixes were not measured alone at this size, and the silent connections remain unexplained.

## What stands in the way

The slowest link does. Every member sends and receives two gradients, whatever its speed, so the step cannot be shorter than 28 s here, although the median link needs 14 s.
A member that owns no slice would need only one gradient each way, which would hide any link of at least half the median's rate. That needs the groups to agree on new slices between two steps, and the slow
rows changed every few steps. It was built for 0.7.0 (all-reduce-tail.md), but has not run on these machines. A pool replaces a machine that stays slow, but this job had fixed indexes.

## The question for 0.7.0

Does a job of 256 x 8 save a step within 60 s after a power loss from which 3% of its machines do not return, with fixed indexes and as a pool? And what is its step's tail under a crash every three minutes?

One machine cannot answer that. The 2,048 members and their launchers need about 400 GB, and over 2,000 CPU seconds just to start, which is more than the whole 60 s on 32 cores. With four members per core, the start
takes under 10 s, so 64 machines of 8 cores and one for the service are the smallest cluster whose own start does not decide the answer. Each member gets its own launcher. The shards are small, and a rate limit makes their copy take 40 s.

A first run on those 64 machines showed that I had underestimated the start. It took 11 s with fixed indexes and 15 s in a pool, since each member also has a launcher and a watchdog. That decides the answer, so the resumes
are repeated on 128 machines. The steps under crashes need no fast start, and stay on 64.

## The answer for 0.7.0

**No, by up to 5 s.** The resume fell from 95 s to 60 to 61 s with fixed indexes, and took 65 s in a pool. The target is 55 s.

All 2,048 members were real processes that carried data, each with its own launcher, a token and default settings. A rank had 16 MiB of state and a gradient of 1 MiB, and the computation was a sleep of 5 s.
The machines had 8 AMD EPYC cores, and their links were tunnels that use those cores. A power loss killed every process, but **kept the page cache**. The code was 3176093e.

```sh
reference_deployment.py run DIR --groups 256 --launchers-per-machine 16 --state-mib 128 --gradient-mib 8 --gradient-tensors 8 --compute-seconds 5 \
    --distinct-initial-states --warmup-seconds 70 --phases 25 75:power:4 65 75:power:4 [--pool] --machine-count 128 --quorum ... --role ...
```

### The resume, on 128 machines

Four machines stayed away, which held 8 groups. Times are seconds from the power's return, as half; 90%; last of the members that had reached the event by the phase's end.
**The limit** is about 47 s: 2 s to start the processes, the copy of 40 s, and one computation. The versions did not alternate, and 0.6.0 ran once and only with fixed indexes.

| | 0.6.0, fixed | Fixed, first loss | Fixed, second loss | Pool, first loss | Pool, second loss |
|---|---|---|---|---|---|
| The program has opened its Replica | 6.4; 6.8; 8.2 | 6.9; 7.6; 9.1 | 6.8; 7.4; 8.3 | 10.0; 10.5; 12.3 | 10.0; 10.4; 12.2 |
| Its copy has started | 37.7; 38.1; 38.2 | 8.8; 9.4; 11.6 | 8.3; 8.9; 9.5 | 11.6; 12.0; 14.1 | 11.8; 12.2; 13.2 |
| It has entered an epoch | 78.7; 103.6; 105.0 | 48.8; 66.2; 66.4 | 49.7; 49.7; 67.1 | 53.4; 53.4; 70.6 | 52.9; 52.9; 56.2 |
| Its first real computation has started | 88.7 | 53.8 | 54.8 | 58.4 | 60.2 |
| **The first step is saved** | **94.8** | **60.1** | **61.1** | **64.7** | **55.1** |
| Groups in the first epoch, of 248 | 130 | 129 | 247 | 243 | 244 |

The last column is no counterexample. Its first step was saved before any computation, so it completed the interrupted step. The first new computation started later than in the other runs.
The checker recomputed every step of each history, and found no lost, forked or wrong one. It reported P5 for 0.6.0 and for the pool's first loss. It passed the fixed job, although both of its figures exceed 60 s from the power's return.

An earlier pair of runs on 64 machines, when a resume still had two warm-ups, took 67.8 s with fixed indexes and 76.3 s as a pool. The pool called no machine absent in its run, where 0.6.0 had done so 292 times among 1,024 launchers.

**What stands in the way:**

- **The service's one core admits the launchers.** The sampled machine was over 75% idle from second 2 to second 5, and to second 8 in the pool, while its launchers waited for their status and their group's rendezvous. They were
  answered in bursts. I did not profile the service there. Each launcher opens several connections, and no aggregator exists before the first epoch.
- **One warm-up** of 5 s remains. A framework's job, an audited step and a step of several batches still need two.
- **The first epoch starts as soon as it has a majority.** In one run it left out 119 groups whose copies had started under 3 s later. They joined after 17 s, since a learner needs its own warm-up.
  Waiting for them would add 1 to 2 s to the time that P5 limits.

### The step under a crash every three minutes, on 64 machines

Each job ran for 50 s without a fault, and for 360 s with two crashes, which also erased the group's disks. The phases are those of the fault-free steps with all members: three and five steps.
**The limit** of 5.05 s is the computation, the update and the last tensor's transfer. With such a small gradient, these runs measure the coordination of 2,048 members and not the links, and no slice changes.

| Seconds | Fixed indexes | Pool |
|---|---|---|
| **Steps beside the crashes: count; typical; 90%; slowest** | 46; 7.76; 8.45; 8.98 | 51; 6.93; 7.97; 9.33 |
| Fault-free steps: typical; slowest | 7.92; 9.48 | 6.40; 8.12 |
| Stall of each crash; of each admission | 0.7, -0.4; 0.8, -0.3 | 1.5, 2.4; 0.1, 0.4 |
| A crashed group is absent for | 53.9, 53.9 | 51.7, 52.9 |
| **Phases: half; 90%; last** | | |
| The previous update is saved | 0.53; 0.57; 0.68 | 0.39; 0.44; 0.47 |
| The gradient is computed | 5.06; 5.11; 5.49 | 5.08; 5.14; 5.35 |
| The all-reduce has ended | 7.23; 7.79; 8.31 | 6.70; 7.02; 7.19 |
| **A member's mean time until 90% have the update** | | |
| Computing | 5.01 | 5.00 |
| Waiting for the last gradient | 0.63 | 0.51 |
| In the all-reduce, after the last gradient | 1.63 | 1.03 |
| Finished, and computing the next step | 0.32 | 0.24 |
| Cores stolen by the host, of 8: median machine; 90%; worst | 0.5; 2.2; 5.6 | 0.7; 2.1; 5.1 |
| Idle cores and disk time of the median machine | 5.4; 0.2% | 4.6; 0.3% |

**The crashes hardly show in the tail,** which is that of the fault-free steps. The members wait for the few machines whose hosts take over half of their cores: one of them, which copied memory at 5.6 GB/s, had the last gradient in
five of the eight steps. On 128 machines the fault-free step took 5.55 s with fixed indexes and 5.89 s as a pool, against 5.64 s in 0.6.0.

Both histories **failed** the checker, without a lost or wrong step. Their first steps came after 61.7 and 63.3 s, since a new job with distinct initial states also copies for 40 s. The pool also removed one healthy group for a silence of 1 s,
2 s after its first epoch had started. I did not diagnose that. A new job's step 1 now follows step 0 after 16 s instead of 6 s, because of its two warm-ups.

### The step against DDP

I changed nothing for this target of 1.02. `full_size.py --steps 4 --data-dirs /dev/shm` alternated on a fresh machine, with three real members of 2.5 GB on 12 cores.

| | 0.6.0 | 62bd038b |
|---|---|---|
| Step over DDP's | 1.49 on untouched memory, 1.08, 1.07 | 1.11, 1.09, 1.08 |
| Step over its roofline at the measured memory rate | 1.49, 1.02, 1.08 | 1.05, 1.08, 1.06 |
| Start to the first step, s | 7.1, 5.3, 4.8 | 9.7, 9.5, 9.7 |

The roofline itself is 1.01 to 1.06 of DDP's step, since verifying the state and detecting late changes read four more gradients' worth of memory. The known way to move that work breaks an assumption of the adoption of a dead group's batch,
and was not modelled. **The start has regressed** by the two warm-ups of a new job.

### A lead

In the resumes of both versions, some launchers logged an `InvalidStateError` from a cancelled `sock_accept` of asyncio. I saw no effect of it.

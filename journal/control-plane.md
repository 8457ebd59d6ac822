# Control plane

All figures are from `benchmarks/control_plane.py`. Except in "Cutting the cost of a round", they are
from 32 shared cores at a load average of 45 to 300, so CPU time and bytes are usable and wall
times are upper bounds.

## Method

Lightweight members run the real client on real sockets. A round is the time between two saved
steps at one member, with no computation. The service is pinned to one core. For several machines,
the roles follow one script and synchronize through the job's status, so no remote control is
needed.

Member ports are assigned from 10,000 upwards. With ephemeral ports, 16,384 listeners would take
more than half of the 28,232 that outgoing connections need too.

## Rounds

| Shape | p50 ms | p99 ms | Service CPU ms per round | Read, written KB per round | Service MiB | Member cores |
|---|---|---|---|---|---|---|
| 1,000 x 1, 2 runs | 37-64 | 69-136 | 38-57 | 299-325, 277-313 | 46 | 3.0-4.5 |
| 256 x 8, 2 runs | 40-45 | 63-88 | 17-20 | 200, 260 | 43 | 9.7-10.4 |
| 2,048 x 8, 1 run of 17 rounds | 301 | 417 | 257 | 1,923, 1,935 | 71 | 19 |

At 1,000 x 1 the service is the limit: 33% of its time is socket writes, 27% the event loop with
its reads, and 11% the state machine. At 256 x 8 it is 45% busy, and the members are the limit.
At 2,048 x 8 it is 87% busy, at a raised priority; a round of 300 ms includes about three heartbeats
per group. The start took 15 s. No p99 target is met at this load.

## Cutting the cost of a round

On an idle machine, p99 was 31 ms at 256 x 8 and 316 ms at 2,048 x 8, against targets of 30 and
200. A member process spent 37% of its time in the kernel and most of the rest in cache misses of
the interpreter: it serves 580 members in turn, so each message finds its objects cold. The number
of messages and of objects that each touches therefore count, and the bytes do not.

Each row adds to the one above it. Milliseconds, median (range) of three alternating runs. Rows of
different series are from different hours, so each series repeats its baseline.

| Series | Change | 256 x 8: p50 | p99 | 2,048 x 8: p50 | p99 |
|---|---|---|---|---|---|
| 1 | Baseline | 25.2 | 31 (28-37) | 275 | 316 (307-351) |
| | One write for the answers to one read; frames parsed in place and numbered once; heartbeats from a timer; no class patterns on the hot path | 20.5 | 27 (27-29) | 211 | 263 (235-292) |
| | The leader advances a step only on the last rank's reply | 17.3 | 24 (22-25) | 181 | 235 (223-261) |
| | A commit stands for the service's ping | 16.3 | 22 (20-23) | 171 | 218 (198-226) |
| | Broadcasts in order of connection time; the host was busy in one run | 16.0 | 22 (21-22) | 169 | 197 (191-427) |
| 2 | Series 1 without its last row | | | 190 | 228 (224-230) |
| | Checksums compared when an acknowledgement arrives | 17.4 | 21 (19-23) | 183 | 227 (225-230) |
| | Broadcasts in order of connection time, not of group | 15.8 | 20 (19-20) | 167 | 203 (199-205) |
| 3 | The last row, without the early comparison | | | 168 | 215 (194-290) |
| | `Directive` and `Retain` in one write, to groups and to ranks | | | 171 | 224 (203-232) |
| | The early comparison; ranks pinged every 2 s while steps are saved | | | 163 | 196 (188-221) |
| 4 | Without the last row | | | 169 | 196 (189-202) |
| | With it | 16.1 | 22 (19-23) | 161 | 190 (178-195) |

The order of a broadcast matters only where consecutive groups share cores, as they do here: in
group order, the last process got its first directive after all 2,048 writes. Series 3 had a busy
host and shows no gain for the combined write, which saves one write per group and per rank in each
round that permits deletions.

What remains at 2,048 x 8: a rank exchanges four messages per round, the minimum for agreeing on
the all-reduce before the apply, and 1.6 heartbeats. Two thirds of a member process's time is in
reads, writes and the event loop, and the processes are 80% busy. The service spends 55 µs per
group and round, 58% of it in the same places.

| Not built | Reason |
|---|---|
| No heartbeat from a rank that has just sent a reply | Would save up to a quarter of the messages here and none in a job with long steps, and the target names 100 ms heartbeats. |
| Heartbeats sent early, in a reply's write | By count, it adds as many messages as it saves system calls. |
| Unix sockets inside a group | The reference deployment has a machine per rank, so the benchmark would overstate the gain. |

## Faults

Losing 64 of 256 groups of 8 took one epoch, and a step was saved 0.23 s later.

With 10 s of downtime and a 40 s transfer in flight, one run each, there was no epoch change, removal,
aborted transfer or violation:

| Case | Seconds to the next saved step |
|---|---|
| Service paused, 1,000 x 1 | 0.19 |
| Half the members paused, 1,000 x 1 | 0.07 |
| Service restarted on its disk, 256 x 8 | 0.28 |
| Half the members paused, 256 x 8 | 0.19 |

A restart on an empty disk showed two defects:

1. The service accepted one connection per event-loop iteration. With 13% of a core and 2,048
   members, clients timed out in the accept queue and queued again, and the job never started.
2. Every report carried the whole epoch record, whose size grows with the group count, and the
   service kept each copy.

Prototypes at 1,000 x 1, three runs side by side, from the new listening socket to a saved step:

| Variant | Seconds | Service CPU s | Read MB | Peak MiB |
|---|---|---|---|---|
| Baseline | 1.28-1.99 | 1.11-1.50 | 20-27 | 315-417 |
| Drain the accept queue | 0.99-1.56 | 0.97-1.40 | 21-30 | 326-468 |
| Also name the newest reported epoch in each Welcome | 0.96-1.31 | 0.63-0.71 | 2-3 | 56-73 |

At 2,048 x 1, one run each, the first change alone took 10.1 s, 9.3 s of CPU and 1.9 GiB; both took
1.37 s, 1.37 s of CPU and 493 MiB. Four other runs timed out or failed at the highest loads.

## What failed

- Comparing the variants by wall time alone: two runs gave no consistent order. CPU time and bytes
  did, with the service at a raised priority.
- Recording member histories at 2,048 x 1. They wrote 2 to 4 GB, and two of three runs lost groups
  during the restart; the load of the machine is a further possible cause. `--check none` omits them.

## The service's tick

Version 0.3.0 needed 18 ms of service CPU per round at 256 x 8, against 11 in 0.2.0. The guesses were
work per message that grows with the job, and broadcasts encoded per group. Both were wrong. At
1,024 x 8, a sampled profile had 27% in `advance`, which visited every group every 40 ms: 17% failure
detection, and 6% departures, whose properties built tuples of enum members on each call.

A job that only saves steps needs no advance, since an acknowledgement commits by itself. Its tick is now
0.3 ms per group, at most 0.3 s, and the detector wakes at the first possible suspicion. Any suspect, hold
or epoch change restores the short tick. With constant tuples, `advance` fell to 4%. The price: a late
group is noticed up to one tick later, 77 ms at 256 groups and 0.3 s from 1,000. Indexes by deadline
could save the last 4%, but every writer of a group's state would have to maintain them.

Three alternating pairs, 0.3.0 and then the new code, with direct dispatch of heartbeats and
acknowledgements and one write per receiver and batch. Those two were not timed alone. The host was
contended in the first two pairs, whose 2,048 x 8 runs exceeded their time limit.

| Shape | Service CPU per round, ms | p99, ms |
|---|---|---|
| 256 x 8, last two pairs | 18 to 17, 16 to 13 | 65 to 47, 38 to 30 |
| 1,000 x 1 | 49 to 44, 40 to 38, 36 to 28 | 85 to 70, 70 to 57, 55 to 41 |
| 2,048 x 1 | 114 to 82, 85 to 98, 82 to 70 | 185 to 112, 129 to 141, 105 to 96 |
| 2,048 x 8, last pair | 238 to 138 | 398 to 267 |

A bare uvloop barrier takes 64 ms with 2,048 connections. At 2,048 x 8 the member processes are 83% busy.
They spend 56% in socket writes, reads and the event loop, and no function of the group or rank machine
has over 3%. Native framing would save about 6% by that profile, and was not built.

## Restart time

Half of a restart at 1,000 groups is the interpreter's start, and half is reconnection.

| Finding | Change |
|---|---|
| typer builds a pydantic validator per option of every command; `run` alone took 29 ms to import. | Only the requested command is loaded. |
| Garbage collection took 0.10 of the 0.63 s of CPU between listening and the first commit. | A threshold of 100,000, and frozen imports. |
| Groups retry every 40 to 150 ms. | The port opens before 0.1 s of imports, which hide that delay. |
| Writes took 18% of that CPU, several per group in the batch that ends a recovery. | One write per receiver and batch. |

The storm scenario went from 1.22 to 0.80 s on a quiet host; on a contended one its restart takes 1.1 s.
What remains: 0.12 s for importing typer and pydantic, about 0.15 s of compilation without cached bytecode,
handshakes (23% of the reconnection), and a linear search in `refute_claims` (4%).

## Launcher traffic

A unit test counted only status messages. A relay that counts packets found two more sources.

| Mbit/s at 2,048 launchers | 256 x 8 | 2,048 x 1 |
|---|---|---|
| Each launcher of a rank 0 connects every 10 s to claim the exports; keepalive probes every 5 s | 1.44 | 2.28 |
| The status names the exporter, and only lower groups claim; probes every 10 s | 0.70 | 0.39 |

Groups of one rank have no rendezvous, so the second column is the gain of the claims alone. Claims on the
subscription's connection would still have cost about 0.5 Mbit/s, and a backoff would have delayed the
replacement of a lost exporter.

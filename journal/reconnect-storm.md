# The reconnect storm with encryption

## Problem

A restarted service should save a step within 2 s with 2,048 members. It does at 256 x 8, but takes over 3 s
at 2,048 x 1.

## Profile

A sampler in the service, up to its first commit, in one run on a loaded machine without cached bytecode.
The service's core is busy throughout: 3.9 s of CPU time in 4.0 s.

| Part | Seconds |
|---|---|
| Reads and their answers, which include 39,000 heartbeats | 1.66 |
| Of that, decoding; comparing the values of reports | 0.33; 0.14 |
| About 2,200 handshakes | 0.87 |
| Of that, X25519; HMAC | 0.27; 0.16 |
| Timers and broadcasts | 0.61 |
| Imports; with cached bytecode | 0.56; 0.24 |

The members' largest cost in Python is the connect call of their retries. Key generation has 3% of their samples.

## Options

The listener accepts 256 connections per batch, so the early groups send heartbeats for seconds while the
others wait in the backlog. I expected larger batches to save a third of the time. Seven 8-core machines each
restarted the service of one job nine times, with the three versions in rotation and no transfer in flight.

| Accept batch | 2,048 x 1, 21 restarts, s | 256 x 8, 6 restarts on two machines, s |
|---|---|---|
| 256 (kept) | 3.34 (1.91-4.20) | 1.05 (0.85-1.18) |
| The whole backlog, once. In a trace, only half of the groups were in it | 3.46 (2.55-4.54) | 1.07 (0.97-1.19) |
| The whole backlog during the first 2 s | 3.09 (2.30-3.95) | 1.00 (0.90-1.35) |

A first comparison showed 4.0 against 2.6 s, but it was one run each, and only the second had cached bytecode.
The real gain of 7% is close to the noise and still misses the target. It would also let a flood put 8,192
accepts into one iteration of any new listener, so the batch stays.

## Not tried

- Every report repeats the retained checkpoints, each with its 2,048 holders, so decoding and comparing them is
  quadratic. A Welcome could let a report omit them, as it does for the epoch record. That changes what a
  recovery learns from the disks, for an estimated 0.2 to 0.4 s.
- Fewer heartbeats during a recovery would change the failure detector's evidence.
- A launcher connects twice, for a status and then for its subscription. Most launchers arrive after the
  first commit.

## Removals

One overloaded run removed 273 healthy groups. Its log was not kept. The likely cause is that the grace period
of 2 s ended while they were in the backlog, which a scenario reproduces. The period now restarts with each
group's first report, for at most 20 s. The overloaded run was not repeated.

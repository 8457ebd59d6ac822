# Large groups and reconnect storms

**Problem.** A leader sent 72 MB per step to 1,024 ranks, and a group of 4,096 was removed at its start. A restart of a group
of 256 machines took 2.8 million messages. With 2,048 groups and their launchers, the service stopped answering.

## The leader

Every command with a step's value had the checksums of all ranks. A rank reads only its own, so the wire form has one, and the
rank moves it back to its index. No rank code changed. Narrowing only above a group size was rejected, since the tests use small groups and
would never run that path. The price is that a follower's history no longer proves a commit by itself, so the checker compares
its own checksum with the leader's or the service's record.

Each join, final step and declaration scanned all ranks. Those scans now run in `take_effects`, which the shell calls once per loop
iteration. The simulator calls it after every message, so it does not exercise merged messages; a unit test does.

| 4 groups, one with 1,024 real clients; three alternating runs on a quiet 32-core machine | 0.5.0 | Both changes |
|---|---|---|
| Leader's output per step | 71 to 72 MB | 0.6 MB |
| Commit round, p99 | 223, 304, 293 ms | 148, 162, 121 ms |
| Group loss to a saved step | 0.69, 0.51, 0.60 s | 0.27, 0.30, 0.14 s |

The two changes were not timed separately. The first acts on every step, and the second mostly on starts and heals.
A group of 4,096 now starts, but on a loaded machine it was then removed as silent. Its 41,000 heartbeats per second and about 100 µs per rank
and step fill one core, so larger groups need aggregators, which [aggregators.md](aggregators.md) describes.

## The rendezvous

Every report sent one notice per pair of launchers. A round now remembers its first notice of each kind, and each launcher gets it once.
A restart of 256 machines takes 511 messages.

## The storm

A launcher gave up a handshake after 2 s and retried after 0.25 s, so a backed-up service worked mostly for clients that had left.
Launchers now back off after slow failures only, which leaves the reaction to a closed port unchanged. The service accepts 1,024 connections per iteration.

That was not enough. With 4,096 launchers, 0.2 s steps and half a core, a restart still saved no step within 30 s. A profile showed:

- 20,000 heartbeats per second took about 40% of a core. Equal ones are now sent three times per second, or twice during a recovery.
- The limit of a first computation scanned all groups for each group, which took 11% of the recovery.
- Each late answer made all 2,048 leaders open a second connection. They now spread that over up to 10 s.

The next table has all these changes together. Its job has 2,048 real leaders without data, whose messages stand in for 8 ranks each, 4,096 launcher
clients and 1 s steps. The service has half a core from its restart on. The runs alternated on one quiet 32-core machine.

| Figure | 0.5.0 | Now |
|---|---|---|
| Seconds until all launchers have started | 29, 19, 28 | 13, 15, 15 |
| Seconds from the restart to a saved step | over 35, 13, 11 | 32, 18, 8 |
| Result | Twice the service did not answer, and once it had removed 668 healthy groups. | No group was removed. |

The restart was not faster, and launchers still connected to the service individually. [Many groups](many-groups.md) continues from here.

**Wrong guess.** The first experiment had 16,384 launchers, whose two connections each exceeded the machine's limit of 20,000 open files.

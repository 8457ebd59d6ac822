# An aggregator's fault removed the groups behind it

**Found by.** A model tester, on 0.6.0, with a lowered `aggregator_fan_out`.

| Symptom | Cause | Fix |
|---|---|---|
| 8 of 64 kills of an aggregator's host removed its children. | The kill starts an epoch change, and the children's `Propose` was lost with their tunnels. A returning member without the proposal was removed. | It gets the proposal with the first directive. A member that steps must come from the previous epoch. |
| If steps held the GIL, 6 of 6 pauses of a host removed all its children. | A leader ignored a recall for 1 s after its own stall, and the recall was repeated too late. | The leader obeys every recall, and the service decides; see below. |
| 6 of 6 kills of an aggregator removed a group whose rank held the GIL. | The watchdog knew only the aggregator, and the leader waited 1 s for a reconnection. | The watchdog falls back to the leader. The leader's timeout counts only silence, and follows `--heartbeat-timeout`. |
| By the code, a GIL hold that began between two connections looked like silence. | A member without a connection gave its watchdog no receiver. | The last receiver stays. |
| By the code, a host's crash removed children that held the GIL for over 1 s. | An epoch change ignores the watchdog of a leader without a session. | It counts after the loss of a tunnel, for up to `--progress-timeout`. A leader that has lost its own direct connection is still removed. |
| By the code, 256 large messages could exceed the limit of a frame. | Batches had a bound only in messages. | Both directions halve a batch of over 4 MiB. |

The new tests also showed a race of the watchdog. If its member died before the watchdog's first read, it exited without a report. It now reads first.

## The recall of a leader

| Option | Outcome |
|---|---|
| Obey every recall. | It had [failed before](many-groups.md): overloaded leaders lost their sessions in an epoch change. |
| A stalled leader stays if its tunnel delivers a message within 0.1 s. | Not built. Pings are 0.5 s apart, and a tunnel may fail only toward the service. |
| The service first probes the leader's port, and recalls it if no heartbeat follows within 0.2 s. | Chosen. A leader that answers has also run its overdue heartbeat, so a missing one is the tunnel's fault. |

An answered probe restarts the group's timeout once per silence. A dead or paused leader answers none, so it is removed as early as before.
A recall now comes 0.2 s later and costs two handshakes. A leader that answers probes but cannot reconnect is removed 0.6 s later.

## The watchdog behind an aggregator

A direct connection in every GIL hold would send thousands of handshakes to the leader. An answer from the leader would fail whenever the leader holds the GIL too.
So the aggregator echoes each keep-alive, and the watchdog bypasses it after 0.2 s without an echo or a handshake. That also covers a paused aggregator.

## Runs with real processes

Each cell is one run on 4 cores of one machine, with 33 groups of one rank or 3 groups of 5 ranks. The first three values of 0.6.0 are the tester's.

| Fault | Trials with a false removal in 0.6.0 | Now |
|---|---|---|
| A host is killed. | 8 of 64 | 0 of 44 |
| A host is paused, and steps hold the GIL for 0.5 s. | 6 of 6 | 0 of 3 |
| An aggregator is killed while a rank holds the GIL for 2.5 s. | 6 of 6 | 0 of 3 |
| The same aggregator is paused, and the other groups wait for that rank. | 3 of 3 | 0 of 3 |
| A host is killed, and steps hold the GIL for 2.5 s. | 3 of 3 | 0 of 4 |

Faults of aggregators on overloaded machines, and the default fan-out, were not run.

**Tests.** `tests/aggregator/test_lost_sessions.py`, `test_busy_children.py` and `test_batches.py`.

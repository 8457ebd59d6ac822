# Aggregators

**Problem.** A leader paid about 30 µs per connection and message. At 4,096 ranks, heartbeats and steps filled its core, and the group was removed as silent.

## Options

| Option | Verdict |
|---|---|
| An aggregator that merges replies, with a state machine of its own | Not built. The leader needs each rank's checksum and duration anyway, and merged state would have to survive the aggregator. |
| Tunnels: an aggregator only carries connections | Chosen. Ranks and leaders already count and resend their messages across connections, so a lost aggregator is a set of closed connections. No protocol rule changed. |
| Run it on a member's event loop | Rejected. The program's GIL holds would silence 64 other ranks. |
| Redirect a rank before admitting it | Rejected. A rank that cannot reach the aggregator would never join. It now joins directly, and leaves only once the new connection exists. |
| Excuse the silence of ranks behind a silent aggregator | Rejected. It delays the detection of a frozen machine, and misses a partition between a rank and its aggregator. |
| Recall a silent rank through its own port | Chosen. It covers pauses and partitions on both sides, within the heartbeat timeout. Without it, pausing three aggregators per group cost two removals. |

The recall waits for two ticks, since the leader's own long computation would otherwise make all ranks look silent.
A rank's watchdog also uses the aggregator, or thousands would connect to the leader in one GIL hold. So a GIL hold behind a paused aggregator does look like silence.
The tree has one level: 128 aggregators cost the leader about a tenth of its time, so a second level would gain little.

## Measurements

`benchmarks/large_groups.py 16x8192`, three alternating runs on 32 virtual cores, with 34 busy processes.

| Form | Round p50, ms | Round p99, ms | Group loss, s |
|---|---|---|---|
| Tunnels, each reply dispatched alone | 385, 402, 390 | 459, 457, 427 | 0.83, 0.83, 0.75 |
| And runs of one type, a direct `CommitStep`, and batched link records | 188, 295, 228 | 233, 337, 256 | 0.46, 0.84, 0.52 |

The three later changes were timed only together. A profile before them gave 58% to dispatch, 10% to narrowing `CommitStep`, and 6% to the links' records.

**Wrong guess.** Counting bytecodes predicted 75 ms per round. The leader needs 160 to 200 ms, probably since each pass over 8,192 ranks misses the cache.
The target of 150 ms needs replies as columns, so that the leader creates no object per rank. With steps of 20 s the round overlaps the computation, so that was left.

**Overload.** With 2,048 real clients on a machine at three times its capacity, the group was removed twice for a silent rank, and reconnections exceeded their 1 s.
The same job on 12 free cores had no removal. Recalls add handshakes exactly when ranks are slow, and it is not known how much of the difference they cause.

# The chaos runner

All figures are from a 32-core machine that other jobs kept at a load average of 30 to 280.

## The problem

Faults must hit exact moments (99% of a copy, between the sync and the acknowledgement) and exact
roles, without root and without hooks in production code.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Timing of a trigger | The worker wraps two library functions and blocks at a breakpoint until the runner has injected the fault. | Polling the status: progress arrives every 100 ms, and the last 1% of a 1.5 s copy lasts 15 ms. |
| Who is "the source"? | The group whose chunk the learner is about to read. Each node has its own loopback address, so an address names a node. | The transfer's `sources`: it lists every holder. |
| Network faults | One asyncio proxy in the runner, reached by patching `get_route`. | A proxy in each worker stops with a paused or killed worker, so it cannot deliver late traffic. |
| Power loss | An undo log per file, written before each `pwritev` and deleted by its sync. | A plain kill keeps the page cache and tests nothing about syncs. |
| Cleanup | All nodes share the process group of a shell that kills the group when its stdin closes. | `PR_SET_PDEATHSIG` follows the starting thread, and fault threads end early. |
| Bytes fetched again | Counted at the socket call in the worker. | The member's own counter is the thing under test. |

The wrappers name private methods (`Exchange._receive_chunks`, `ChunkServer._send_chunks`). A
rename fails every scenario at start-up, not silently.

## Rate limits for 32 groups

One group heals 31 others; a link carries one state in 10 s; one heal takes 10.6 s.

| Limiter | Heal time | Cause |
|---|---|---|
| Proxy, all traffic | 157 s | Heartbeats queued behind chunks; 799 transfers were aborted as silent. |
| Proxy, service traffic direct | 155 s at load 280, 61 s at load 100-160 | 3,300 connections and 2,500 requests/s took 0.9 of the proxy's one core. |
| In the member: sleep, then send the whole response | No copy in 110 s | Unlike a real link, it delivers nothing early and charges for cancelled responses. |
| In the member: 32 KiB slices at the socket calls | 20.8 s, 25.5 s | Kept, as `limit_chunk_rate`. The scenario's limit of 20 s is unchanged and still missed. |

## What the scenarios found

- The service accepted one connection per event loop iteration. With 1,000 groups, the first step
  after a restart took 2.4, 2.3, 6.2, 3.0, 2.0 and 0.8 s; draining the accept queue, in alternating
  runs, gave 0.8 to 1.1 s. Both include 0.6 s of interpreter start-up. Fixed.
- A silent but live last holder was reported as `missing_data`. Fixed.
- No run violated a promise, apart from two whose workers imported a half-edited source tree. Later
  runs used an exported commit.

## Scenarios that were wrong at first

Each was changed before or soon after its first commit, and none of the changes relaxes a promise.

| Scenario | Wrong guess | Change |
|---|---|---|
| All heals | An empty disk forces a copy. With the job's step 0 in memory, the learner replayed the log instead, and `copy_fraction` never fired. | A node with an empty disk restarts with another initial state. |
| `heal-short-steps` | A group can start late. A new job waits for every group. | The group is killed and wiped. |
| `heal-by-replay` | A 2 MB shard is replayed. The planner rightly copies it after 30 steps. | 32 MB shards, and no copied byte at all instead of half a state. |
| `straggler-control` | A 3 s hold removes a group. It fell into the service's start-up grace period. | The fault starts at 2 s, as do the other first pauses and partitions. |
| `straggler-frozen`, `straggler-collective` | A removed member's frames are counted as stale. Survivors close its connections, so they are never read. | The frozen member wakes cut off from the service and dials its peers; frames between two survivors are held across an epoch change. |
| `heal-under-churn`, `service-needs-proof` | Removals are the difference of two epochs' groups. That misses a group that is removed and readmitted in one epoch. | Such groups count, so `service-needs-proof` expects all four killed groups. |
| Storms | A fixed 4 s between faults let a slow resumption go unmeasured. The learner could also return before its removal, which rightly aborted its first transfer. | Each fault waits for saved steps. |

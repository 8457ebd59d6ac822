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

## Independent review of those changes

By a model that wrote neither the scenarios nor the system, at a load average of 50 to 190. "Original"
is the committed version where there is one, else a reconstruction from the table above. Each ran once.

| Change | Original, run again | Verdict |
|---|---|---|
| All heals | Not run. | Accepted. A replay from step 0 is a correct heal, and the change forces the longer path. |
| `heal-short-steps` | Not run. | Accepted. A new job has to wait for every group, or blank groups could restart a job. |
| `heal-by-replay` | With 2 MB shards and an early kill it copies nothing. | Accepted, and stricter. The planner charges 64 KiB per update, so 30 updates cost more than 2 MB. |
| `straggler-control` | No removal, also with a 6 s hold; the stall is 2.6 s. | Accepted, but the explanation was incomplete: the leader reconnects after 2 s of silence, before the grace period ends, and a hold spares new connections. |
| The same, as changed | The group reconnects and reports twice. | **Weaker than its description.** The reconnection closes the held session, and the stale message is the second report. `straggler-acknowledgement` now delivers the acknowledgement itself. |
| `straggler-frozen` | Passed, with 10 rejected frames. | Accepted. The original depends on a race, which the added partition decides. |
| `straggler-collective` | 0 stale frames, no violation. | Accepted. Frames that are never read change no state, and the replacement makes a survivor read them. |
| `service-needs-proof` | Fails only on `removed_groups`. | Accepted. Groups 2 and 3 are killed, so they do lose their membership, and the stall pattern is stricter. |
| `heal-under-churn` | Not run. | Accepted. Its bound of 7 removals is unchanged and equals its 7 kills. |
| Storms | `storm-128` passed. | Accepted, and stricter: every resumption is measured, and no limit changed. An explicit abort at the learner's removal is what P4 requires. |
| Limiter of `long/mass-recovery` | 344 s; the replacement took 25.6 s. Both miss 20 s. | **Not as strict, and it hid a defect.** See below. |

The in-member limiter is the better model of a link, since the proxy's one core was the bottleneck.
But it charges nothing for requests and probes, and it removed the only test with overloaded sources.
Under the original, 187 of 216 transfers were aborted because "no source has" chunks or a manifest,
although the survivor was saving steps throughout, and one learner fetched 127% of its bytes again.
A slow source must not count as missing data. Separately, with 0.5 s of latency on chunks, no rate
limit and 0.5 s steps, 7 learners replayed 1.1 steps/s and none was admitted in 123 s. Both were
reported as defects of the healing code. The original has to be run again after their fixes.

A partition also used to spare the watchdog's heartbeats. `gray-partition-holding-gil` fails without
their route through the proxy (no removal), and passes with it.

## Independent model review of `gray-diverged`

By a model that wrote neither the scenarios nor the change (00d6331). The scenario failed under the
default `applied_steps = "verified"`, because the second checksum found the flipped bit first.

| Product | `gray-diverged` | `gray-diverged-verified` | The same, with the exact cause |
|---|---|---|---|
| Unchanged | 6 of 6 pass | 7 of 7 pass | 14 of 14 pass |
| No comparison between groups | 3 of 3 fail | 4 of 4 pass | Not run |
| Second checksum always reports an intact state | Not run | **6 of 6 pass** | 2 of 2 fail |
| Failed verification is not counted | Not run | 4 of 4 fail | Not run |

- **The old test was wrong under the new default.** Timing decides which checksum finds the bit, and
  whether the group needs a transfer. The missing count was a real defect, and the change fixes it.
- **`gray-diverged` is accepted.** Its fault and expectations are unchanged, and `abort` was its default.
- **`gray-diverged-verified` is not accepted as committed.** The comparison also satisfies
  `group 2 .*checksum`, so it passes without the second checksum. It needs the exact cause:
  `causes = ["group 2 computed on a corrupt state on rank 1"]`.
- **No hidden safety defect was found.** A group that returns without a transfer has restored its
  saved copy and checked its checksum. The checker passed in every run of the unchanged product,
  including 7 with the new scenario's expectations under the default, which no scenario flips a bit in.
- **Dropping `removals = 1` is accepted, but the runner's figure is defective.** It omits a group
  that one epoch change removes and readmits without a transfer, contrary to `docs/chaos.md`.
  So `removals = 0` and `removed_groups` can miss a wrong removal in other scenarios. Count
  those removals, then expect `removed_groups = [2]` here.
- The description of `checksum_mismatches` in `metrics.py` and `docs/monitoring.md` still names
  only differences between groups.

All three requested changes were made: the exact cause, the count of readmitted groups with
`removed_groups = [2]`, and the counter's description.

## Two later failures

`gray-partitions` once had 7 epochs instead of 6. The link timeout expired 90 ms before the group that
received nothing counted as silent, so its healthy peer was removed first. Links of a suspected group
now wait for that verdict; the scenario is unchanged.

`storm-1000` once resumed after 1.10 s against its limit of 1 s, beside `storm-2048` and the promise
check. Members now retry a restarted service within 0.15 s instead of 0.3 s; the scenario is unchanged.
The next run took 0.89 s, with less load, so that gain is not measured alone.

## Two restored tests

With the counter, the cause and the runner's figure fixed, `gray-diverged` holds on either detection
path, so it is back to its original text and the default settings. The variant with `abort` is
`gray-diverged-compared`. The idle-connection test had been shortened from 61 to 11 s with a 5 s
timeout in the chunk server; it waits for the real timeout again.

## A slowdown that began in two steps

`gray-slow-but-healthy` failed in CI: group 0 was removed for making no progress for 7 s while every
member should have been 8 s slower. The fault had arrived between the starts of one step's
computations. Only group 0 slept in that step, and the others reported the fault's effect 7 s later,
after its removal. The service saw two groups wait for a third beyond the progress timeout, which
is the definition of a hang; no rule can tell them apart, since the others' next step cannot start.

So the injector was wrong, not the scenario or the detector. The runner now gives a fault of the
training thread a first step, and each member asks for its step's faults. The scenario is unchanged.

| 120 slowdowns of all members, each job on one core | False removals |
|---|---|
| Fault begins at an instant | 12 |
| Fault begins with a step | 0 |

My first reproduction used `phase = "apply"` and passed on the old code, since that breakpoint holds
every member. The second repeats the fault with `jitter` and no computation.

An independent model review reproduced the race (2 removals in 60 against none), and found that
mutants of each detection rule still fail their scenarios. It also found that a fault never began
while one step was being retried, which is fixed. It judged the early-commit test below as strict,
and the 0.3 s computation of `gray-diverged-verified` stricter than the earlier one.

## Tests that failed by chance

After that CI failure, the suite ran repeatedly in random order on machines with 1.5 to 2 times CI's
load. The first 30 runs had 5 failures, so one CI run in six would have failed.

| Test | Cause | Change |
|---|---|---|
| Pending batches of an export; a learner at the final step | A product defect. A report that waited for its sync overwrote a newer final step, so the first epoch started without that group. | The heartbeat with the new step follows the report. |
| The checker notices an early commit | The passed-over groups always acknowledged within a millisecond, which is the history of a correct job. | One group never acknowledges. |
| `status --watch` across a restart | That machine's ephemeral ports began at 16384, and a connection took the service's port. | Test ports are below the machine's own range. |
| `--batch-lookahead 12` keeps 12 predictions | The lookahead counts from the first unsaved step, which was the one before the blocked computation. | The docs say so, and the test waits until that step is saved. |
| `power-loss` | No loss hit an unsynced write, so `reverted_files` was 0. | One more loss, at the new phase `write`. |
| The service's JSON log | The test stopped the service before its first log line, which follows after 0.5 s. | It waits for that line. |
| Three tests of SIGINT | Started in a shell's background, every process ignored that signal. | The suite restores the default handler. |

The next 55 runs had 4 failures, those of the lookahead and the power loss, and the 35 after them 2,
both of the JSON log.

The last 43 runs had one failure, in the new `constant-tensors`: it copied 3.4 MB where it expects 5.
Its wiped group 0 restarted with the job's own constant tensors and rightly copied only 0.6 MB, so
the power loss had usually supplied the rest. It now wipes group 3, which has to copy all 6 MB.
An independent model review accepted that (24 of 24 runs pass), but found that a saved copy which skips
a changed chunk can pass too, after over 100 removals instead of 9. The scenario now limits them to 20.

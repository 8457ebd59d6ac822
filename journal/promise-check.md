# The independent promise check

The checker wrote none of the code, and used only the public interface.

## What is promised

| | Promise | Check of the record |
|---|---|---|
| P1 | A saved step was acknowledged by its whole epoch, is byte-identical, counts each gradient once and never decreases. | Every `on_saved`, evaluation and final state equals a recomputed state by SHA-256. The epoch had applied the step first. Steps and epochs rise in each process and in the status. |
| P2 | A group contributes only from the saved step before, on all ranks. | Each gradient depends on the weights of all ranks, so any other state changes the result. |
| P3 | Stale messages change nothing. | Indirect: frozen members and services wake, and held messages arrive late. An epoch number keeps its groups. |
| P4 | No epoch change tears down a transfer silently. | The service's log ends each transfer before the next epoch. |
| P5 | No step below the minimum or without the service; progress within 60 s. | The groups that applied each step, and the longest time without a step. |
| P6 | Learners disturb nobody, and no process exits for another's fault. | Exit codes and exceptions; jobs in which only a learner is killed. |
| P7 | Saved steps survive total kills and lost disks. | The same recomputation across those faults. |
| P8 | No batch is used twice or skipped. | The batches of all saved steps, except the documented tail. |
| API | Ranks get the same steps. `iter_steps` ends on its step. Late members and drains exit cleanly. | A blocking exchange between ranks in each step; exits. |

## Method

Trainers with exact integer arithmetic record every call. Each job draws 1 to 6 groups, 1 to 3
ranks, a minimum, a step time from 0 to 0.6 s, a heal rate limit and a mix of overlapping faults:
kills, freezes, hangs, GIL holds, exceptions, drains, flipped bits, NaNs, held and reset service
connections, hung, corrupt, wiped and old disks, and a restarted, moved or doubled service.
The machine's load average was 40 to 200 on 32 cores. A code review added 19 scripted scenarios.

| Code | Jobs | Faults | Saved steps | Jobs with a defect |
|---|---|---|---|---|
| Before the fixes | 143 | 2,392 | 27,495 | 4 |
| After 7e83e61 | 103 | 1,768 | 19,249 | 0 |
| After 62db859 | 93 | 1,147 | 8,068 | 2 |
| bb28177 | 117 | 1,548 | 21,220 | 2 |
| e0140f9 | 141 | 1,836 | 28,304 | 2 |
| 4c5b8a6 | 74 | 1,055 | 16,310 | 0 |

A second checker, who also wrote none of the product, made the last three runs with new seeds, and
repeated the scripted scenarios on each commit. They gave only the documented limits. Three more
jobs were flagged, and are not counted above:

- Seed 9006 stalled after SIGTERM had released one rank alone, a documented limit. The harness never
  restarted that rank. From a copy of its disks the job finished with the right states.
- In seed 9122 the harness restarted only one rank of a drained group.
- In seed 9521, the only one flagged at 4c5b8a6, a late member did not exit; see the last defect.

## Verdicts at 4c5b8a6

| Promise | Verdict |
|---|---|
| P1, P2, P4, P6, P8 | Held in every random job. |
| P3 | Held, by indirect evidence. |
| P5 | Held within the documented limits. |
| P7 | Held for total kills and for lost, old and corrupt disks. |
| API | Held, except for that late member. |

Each of the two runs before found new defects, in about one job in 65, so 74 jobs without one do
not show that none is left. All four needed a restart of the service and a lost disk.

## Strength of the check

The check can fail: with `--applied-steps carry`, a flipped bit and a crash give the documented
wrong step, and it reports that. Three errors in the harness gave false alarms and were corrected:
it took the time of a replay for that of the first update, forgot its own kills, and rejected the
replay of a saved step after a flip had reached the saved copy.

Not covered: power loss that drops unsynced writes, faults on the connections between members,
clock jumps, full disks and large states.

## Defects

No saved step was lost or forked, and no batch was repeated or skipped.

| Promise | Defect | Found by | Outcome |
|---|---|---|---|
| P1 | The status showed a lower saved step after the service lost its disk. | random jobs | fixed, verified |
| P5 | A group that hung in `compute_summand` or in the sync of its acknowledgement counted as waiting. | review | fixed, verified |
| P5 | A GIL hold and a reset session blocked every epoch change. | review | fixed, verified |
| P5 | With a minority minimum, a hung majority was never removed. | review | fixed, verified |
| P5 | A group with a hung disk was readmitted at once, for one timeout per step. | review | fixed, verified |
| P5 | Acknowledged groups with a rank in user code did not count as waiting. | scripted scenario | fixed, verified |
| P5 | If the source of the initial state died during the copy, the job never started. | random jobs | fixed, verified |
| P5 | If all contributors hang, none is removed. | review | documented limit |
| API | SIGTERM releases a rank without a link to rank 0 alone. | random jobs | documented limit |
| API | `is_warmup` differs between ranks if only some evaluate. | review | documented limit |
| P2 | Step 0 mixed the ranks of two initial states after an interrupted copy. | random jobs | fixed, verified |
| API | A finished learner lingers as a source of a step that it cannot serve. | random jobs | fixed, verified |
| P5 | A group whose `compute_summand` still hung was readmitted at once. | a regression test | fixed, verified |
| P5 | If the initial source dies while all others are partly copied, no whole initial state is left. | review of the step 0 fix | documented limit; a restart ends it, verified |
| P5 | A carried step whose only witness had a flipped bit stalled the job, and `recover --force` was refused. | seed 8013 | documented limit; the force works, verified |
| P6 | A service that recovered one step behind adopted transfers on the carried step, and the learners crashed. | seed 8030 | fixed, verified |
| P1 | The status showed a lower saved step at the second start after the service lost its disk. | seed 9057 | fixed, verified |
| none | The status showed the previous epoch for 2 s after the service lost its disk. No number was reused. | seed 9097 | behaviour unchanged |
| API | If the service restarts after most groups have finished and exited, a late member waits for their reports. | seed 9521 | open |

## Regression tests

Each fixed defect has a test in `tests/member/`: `test_hangs.py`, `test_sources.py`,
`test_recovery.py` and `test_service_machine.py`. The last drives the state machine, and also covers
two defects from the runs on separate machines: readmission after a broken link, and the livelock
under congestion. Each test failed before its fix or with the fix reverted.

At first every test passed with its fix reverted. The job fixture replaces `PYTHONPATH`, so the
child processes had imported the unchanged package.

## Two changed fault tests

The adapter's recovery test, now in float64 with a bound of 1e-10, is stricter than before. A correct
run of its plain mode has an error of 6e-16. One skipped, repeated or doubled batch, at each of five
steps, gave at least 4.7e-4.

`examples/plot_loss.py` first had a bound of 1e-3 in float32. Another summation order gives a
distance of 1.8e-3, so that bound was wrong. Its replacement, 1.8e-2, was not as strict:

| One wrong batch in 800 steps, float32 | Distance | Caught |
|---|---|---|
| doubled at step 50 | 2.2e-1 | yes |
| repeated at step 300 | 3.8e-2 | yes |
| doubled at step 550 | 2.2e-3 | no |
| repeated at step 700 | 2.3e-3 | no |
| skipped at step 790 | 1.3e-3 | no |
| doubled at step 800 | 1.5e-4 | no |

In float32 no bound separates the late cases from summation error. The script now compares in
float64 with a bound of 1e-8, which is stricter than both.

| 800 steps, float64 | Distance |
|---|---|
| the job with kills | 4.3e-11 |
| another summation order, two sets of batches | 1.2e-10, 1.4e-9 |
| one batch doubled at step 800 | 1.4e-4 |
| one batch skipped at step 790 | 1.5e-3 |

The bound is four orders of magnitude below the smallest error, but only seven times the largest
correct distance, so a correct run may exceed it. The plain loop uses the batches that the job
recorded, so the script checks the arithmetic of P1, not P8.

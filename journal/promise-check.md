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
| P2 | Step 0 mixed the ranks of two initial states after an interrupted copy. | random jobs | reported last; not verified |
| API | A finished learner lingers as a source of a step that it cannot serve. | random jobs | reported last; not verified |

## Two changed fault tests

The adapter's recovery test, now in float64 with a bound of 1e-10, is stricter than before. A correct
run of its plain mode has an error of 6e-16. One skipped, repeated or doubled batch, at each of five
steps, gave at least 4.7e-4.

The bound of `examples/plot_loss.py` is not as strict. Another summation order gives a distance of
1.8e-3, so the old bound of 1e-3 was wrong, and the new one is 1.8e-2.

| One wrong batch in 800 steps | Distance | Caught |
|---|---|---|
| doubled at step 50 | 2.2e-1 | yes |
| repeated at step 300 | 3.8e-2 | yes |
| doubled at step 550 | 2.2e-3 | no |
| repeated at step 700 | 2.3e-3 | no |
| skipped at step 790 | 1.3e-3 | no |
| doubled at step 800 | 1.5e-4 | no |

In float32 no bound separates the late cases from summation error. A comparison in float64 should,
but that trial did not finish in time.

# The independent promise check

The checkers are models that wrote none of the code. Their jobs used only the public interface.
[The check of 3e9c032](#the-check-of-3e9c032) has the current verdicts.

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
| P8 | No batch is used twice or skipped. | The batches of all saved steps, except the documented tail. Each export's batch position, and the batches of the jobs that continue it. |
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

Not covered: power loss that drops unsynced writes, partitions between members, clock jumps and
full disks. The check of version 0.2.0 added large states and resets between members.

## Defects up to 4c5b8a6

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
| P5 | If the initial source dies while all others are partly copied, no whole initial state is left. | review of the step 0 fix | fixed in 3fc94a9, verified |
| P5 | A carried step whose only witness had a flipped bit stalled the job, and `recover --force` was refused. | seed 8013 | documented limit; the force works, verified |
| P6 | A service that recovered one step behind adopted transfers on the carried step, and the learners crashed. | seed 8030 | fixed, verified |
| P1 | The status showed a lower saved step at the second start after the service lost its disk. | seed 9057 | fixed, verified |
| none | The status showed the previous epoch for 2 s after the service lost its disk. No number was reused. | seed 9097 | behaviour unchanged |
| API | If the service restarts after most groups have finished and exited, a late member waits for their reports. | seed 9521 | documented limit |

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

## The check of version 0.2.0

A third checker repeated the general jobs and added four profiles.

| Profile | Faults and checks |
|---|---|
| Carried steps | Uneven compute times. A group is killed, frozen, cut off or wiped inside `apply_update`, often with a flipped bit in it or in a survivor, and with up to two more faults within 0.3 s. |
| Start-up | Distinct initial states, and ranks that copy at different rates. The source of step 0 fails up to three times, and stays absent if the job can start without it. |
| Chains | Three jobs, each from a random export of the one before, with other numbers of groups. |
| Large states | 20 to 60 MB per rank, most with constant, sparsely changing, periodic and strided tensors. |

Every export, from a running job or from the disks of a finished or killed one, is compared with the
recomputed state and the exact set of consumed batches.

| Code | Jobs | Faults | Saved steps | Defects | Documented limits |
|---|---|---|---|---|---|
| 74eac80, general jobs only | 99 | 1,567 | 19,428 | | |
| 52978e9 | 64 | 1,246 | 4,263 | | 30009 |
| 1823bbc | 97 | 1,660 | 6,911 | 31073 | 31045, 31065 |
| 508ac70 | 149 | 2,673 | 9,741 | 32083 | 32017, 32087, 32092 |
| 8c420f0 | 155 | 2,624 | 10,720 | | 33027 |
| 2d556ff | 355 | 6,836 | 24,465 | | 34007, 34014, 35032 |
| f9a4932 | 105 | 1,745 | 7,564 | | 37003, 37067 |

The 34 scripted scenarios all ran on f9a4932. The jobs reached the rare paths: a step was kept after
449 losses in `apply_update` and aborted after 1,468. With a flipped bit in the lost group, 529 were
aborted and 20 kept. Ranks returned to their own initial state 423 times. After the source's last
failure, step 1 was saved in a median of 6 s and at most 24 s. Of 1,749 exports, 446 had pending
batches, and 217 jobs continued one.

| Documented limit | Seeds |
|---|---|
| Corrupt weights, and the service and a group fail before the step is saved. **A wrong step is saved.** | 30009, 31045, 32087, 32092, 33027, 34007, 37003, 37067 |
| The only surviving acknowledgement comes from corrupt weights. | 34014, 35032 |
| SIGTERM releases a rank alone. | 31065 |
| The service restarts after a group has finished. | 32017 |

The first limit is frequent only because the profile aims three faults at one step. Its window lasts
until the step is saved, so it includes a stall. The recomputation of those jobs ends at that step.

### Verdicts at f9a4932

| Promise | Verdict |
|---|---|
| P1, P2 | Held within the documented limits, after two fixes. |
| P3 | Held, by indirect evidence. |
| P4, P6 | Held in every job. |
| P5 | Violated by the last defect below. Otherwise held within the limits, after one fix. |
| P7, P8 | Held in every random job, also across exports, and in the scenarios after one fix. |
| API | Held within the documented limits. |

### Defects

| Promise | Defect | Found by | Outcome |
|---|---|---|---|
| P1 | A flipped bit in a tensor that `apply_update` overwrites gave a wrong step, even if the second checksum had detected it. | review | fixed in 7e41697, verified; a limit for groups without that checksum |
| P8 | A saved step 0 lost its batch position with the service's disk. | review | fixed in 7e41697, verified |
| P5 | A corrupt saved copy on the last running group stalled the job indefinitely. It is also in 6148bb5. | seed 31073 | fixed in 3e5ec25, verified |
| P1 | A recovery skipped the check of retained gradients, and saved a wrong step. It is also in 6148bb5. | seed 32083 | fixed in 3e5ec25, verified |
| P5 | An epoch that carries a step counted the lost contributor as a voter, so a hung group was never removed. | a scripted scenario, in one of three runs | fixed in 9dbb79d; its scenario resumes within 4 s |

The last defect needs the lost group to return after the next epoch has started. The first script
for it restarted that group too early, and passed without the fix.

The check can fail. With the carry rule, the pending batches or the return to the initial state
removed from the product, it flagged 2 of 11 jobs, 1 of 8 chains and 3 of 12 jobs. It had three errors:

- In seed 30027 it rejected the commands that a rank still runs after a failed rollback. None of
  their results was saved.
- One scenario killed the only disk of a job with a minimum of 1.
- One scenario loaded an export with other tensors.

### Independent model review of the changed tests

| Change | At least as strict? |
|---|---|
| The liveness check no longer restarts a group whose initial state is mixed. | Stricter. |
| A carried step's contributors come from the epoch that reduced it. | Stricter: one assignment is accepted, where any with equal bytes was. Reassigning a carried step's batches fails seeds 0, 5 and 10. |
| `REGRESSION_SEEDS` is removed. | Stricter. Each of the 15 defects has a test that fails with its fix reverted: 11 scripted ones, and 4 mutations that the simulator must find. |
| Three abort tests and `test_applied_steps` pass `applied_steps=abort`. | Equal: that was their default. `test_carried_steps.py` covers the new default. |
| `test_carried_steps.py` expects what the group's commands say about verification. | Weaker in one respect: if the slowest group verifies, no case has an unverified loss. The simulator's mutations cover that rule. |
| A claim on step 0 is refuted by reports, not by a failed heal. | Stricter. Of 30,000 seeds before that fix, one replaced a saved step 0; it passes with the fix. |

The simulator hardly tested the new default. It flipped a bit after the gradient had read the state,
so 3,000 seeds missed five of six mutations of the rules for verified steps, and found the sixth only
in step 1. It now flips at the start of a computation. Three mutations are found that way, and three
have scripted tests. The checker proposed that change and two of those tests, so its review of them
is not independent.

## Repeated after the last fixes

The product's author ran the checker's harness unchanged, with all its scripted scenarios.

| Code | Jobs | Flagged |
|---|---|---|
| 00d6331 | 170 | Seeds 40061, 40065 and 40144 saved a wrong step. Each log shows a flipped bit, a failed group and a restart of the service before that step was saved, which is the documented limit. |
| 0a0554d, the last change to the product | 140 | None. It used the same seeds on fewer cores, so the limit is unchanged and was only not reached. |

Of the scripted scenarios, only those of documented limits showed a violation.

## The check of 3e9c032

A fourth checker added profiles for the prefetch of a running all-reduce, deferred admissions, the
withheld gradient block and the pause of background writes. It ran them on a merge of those changes,
and found no wrong answer or data loss. A fifth ran the same harness on the final code, with new seeds.

| Code | Jobs | Faults | Saved steps | Flagged |
|---|---|---|---|---|
| the merge | 243 | 4,900 | 19,544 | Four false alarms: one error in the harness and three slow process starts. |
| 3e9c032, earlier profiles | 330, from 249 seeds | 5,725 | 23,210 | Seed 70011, a documented limit. |
| 3e9c032, new profiles | 98 | 1,775 | 7,465 | None. |

| Rare paths reached | The merge | 3e9c032 |
|---|---|---|
| Prefetches | 2,213 in 126 jobs | 905 in 51 jobs |
| Those that outlived an aborted attempt | at least 88 | at least 44 |
| Combined faults under `always-verified` | at least 379 | 157 injected |

The harness detected all three mutations of the merge. The fourth checker found one defect: a learner
that prefetched every update kept the duration of one slow fetch, and could stay outside the epoch
indefinitely. df01206 fixes it. Its scenario failed 2 of 3 runs before, and passes 6 of 6 on 3e9c032.

In seed 70011 a standby service on an empty directory took over just after four of five groups had
finished, so the fifth waited. The job ended once the harness restarted the four. Of the 42 scripted
scenarios, four showed their documented limits and no other was flagged: `--applied-steps carry`, a
hang of all contributors, SIGTERM on a rank without a link, and `is_warmup` if only one rank evaluates.

| Promise | Verdict at 3e9c032 |
|---|---|
| P1, P2, P4, P6, P7, P8 | Held in every random job. |
| P3 | Held, by indirect evidence. |
| P5, API | Held within the documented limits. |

Not covered: separate machines, partitions between members, clock jumps, full disks, and a power loss
that drops unsynced writes, which only the project's own scenario injects.

### Independent model review of three more test changes

| Change | At least as strict? |
|---|---|
| `power-loss` has one more loss, at the phase `write`. | Stricter: the other faults and the expectation are unchanged. That loss alone reverted 4 to 8 files in each of 10 runs. With the syncs of `overwrite_durably` removed, the scenario fails. |
| `test_batch_lookahead` waits until the previous step is saved. | Equal for the documented contract: a lookahead of one step fewer fails 3 of 3 runs. The contract became narrower, though. Only `--batch-lookahead` minus 1 predictions from the current step are certain. P8 is unaffected. |
| The JSON log test waits for the service's first line. | Equal: it has the same assertions. It no longer signals a service that has just started; 20 signals directly after `listening on` all gave exit code 0. |
| The suite restores the default SIGINT handler. | Equal: that is the handler of a foreground run. The tests of `serve` and `run` pass without it. A member or `status --watch` that inherits an ignored SIGINT keeps ignoring it, as POSIX programs do. |

None of them hides a defect in the product.

## Version 0.3.0

124 jobs with 2,442 faults and 55,929 recomputed steps had no lost, forked or wrong step. Three stalled,
all in the launcher, which the simulator lacks: a flipped bit in a handshake looked like a wrong token,
a standby's unknown group size looked like a conflict, and `--restart-scope rank` restarted a rank whose
sibling had left. Each has a test. The check covered neither unsynced writes, faults of the links between
members, PyTorch nor forced recovery.

## Version 0.4.0

The harness gained resizes and rollbacks amid faults, encryption, compression, sparse gradients, metrics and
weights. It found three defects, each of which has a test: an offline export could not replay metrics or
weights, an added group's launcher exited during a service restart, and [a compressed sum](requantization.md)
dropped small contributions.

| Code | Jobs | Faults and operations | Recomputed steps | Flagged jobs |
|---|---|---|---|---|
| c8342db | 35 | 700 | 14,931 | 1, for the remaining bias of `int2` |
| d576073 | 27 | 475 | 10,503 | 2 for that bias, and 1 for a resize that timed out |

No step was lost or forked. In the resize, five learners had one member as their source, and replayed at half
its step rate for 110 s. The cause is not confirmed. The check has the same gaps as that of 0.3.0.

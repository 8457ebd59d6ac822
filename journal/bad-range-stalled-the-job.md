# An early or crashing range of bad batches stalled the job

**Found by.** Model testers, on 0.6.0.

## A range that crashes many groups

**Symptom.** 64 adjacent batches raised an exception in a job of 32 groups. It saved no step in 200 s, and quarantined nothing.

**Cause.** More than 8 exits in one epoch change were discarded as a preemption, so the next epoch got the same batches.

| Option | Outcome |
|---|---|
| Count the second mass exit on the same batches. | Not built. Retries would be mass exits too, so preemptions could quarantine good batches. |
| Make the batches of every mass exit suspects. | Not built. Each preemption would reorder the batches, and planning costs suspects times groups. |
| A repeated mass exit makes suspects without an attempt, and a step retries at most 8 batches that have crashed. | Chosen. A mass exit still never counts toward a quarantine. |

A step in which a retry has exited now also defers the other batches that have crashed. Before, it tried them all, with a restart each.
A first form deferred them after any exit. A real job of one group then never quarantined its bad batch: each crash was speculative, and was attributed to the preceding batch. The simulator had not shown that.

**Cost.** A range of N crashing batches needs 3N/8 steps with an epoch change each. Repeated preemptions within one step look like such a range, so that step takes distant batches. The passed ones follow it.

**A wrong assumption.** Ten simulated preemptions of 12 groups, two steps apart, quarantined two good batches before this change. Five restarted leaders had connected before the service probed their predecessors, so only seven exits
were seen. The limit of 8 now counts all groups that the change has lost. A job of up to 8 groups still cannot tell three such preemptions from a bad batch, if each hits the step of that batch's retry.

## An early range

**Symptom.** Batches 30 to 329 gave NaN. The job stalled in step 30 with 8 quarantined batches.

**Cause.** The quarantine holds a fifth of the batches issued so far.

| Option | Outcome |
|---|---|
| A fifth of the planned batches. | Not built. A job in which every second batch fails would drop thousands before its stall. |
| Every range counts as one failure. | Not built. A job could drop nine batches of every ten without a stall. |
| The longest range counts as one failure. | Chosen. A consumed batch ends a range, so untried batches inside it do not. |

## Simulated results

Each is one run with computations of 0.3 s and immediate restarts. Exactly the bad batches were quarantined.

| Groups | Bad batches | Time to the last quarantine | Longest step |
|---|---|---|---|
| 3 | 300 with NaN, from 30 | 387 s | 19 s |
| 3 | 300 that crash, from 30 | 527 s | 5 s |
| 16 | 600 that crash | 273 s | 4 s |
| 32 | 64 that crash | 33 s | 3 s |

With real processes on 4 cores, in one run each, the 32 groups had quarantined 44 of their 64 batches after 130 s, and their longest step took 15 s.
The 3 groups with 300 non-finite batches were at step 72 after 200 s. In a second run they had passed step 400 after 301 s. Each step within that range repeats its attempts with a growing delay.

**Open.** A step passes over at most 4,096 batches, since pending batches are listed one by one. The distance doubles with each crash of all groups, and a launcher gives up after six in one step.

**Tests.** `tests/scenarios/test_bad_ranges.py`, and the expected failure in `test_known_bad_ranges.py`.

The rule for mass exits had a regression, which [a later entry](mass-exits-skipped-healthy-batches.md) describes.

## Open finds of the last tester

The model tester `tester-last` showed that the rule trusts the final step of the current loop. After two transient mass exceptions, a `break` one step later left two healthy batches pending, which 0.6.0 trained
(`test_transient_exceptions_before_an_early_end_skip_no_batch`). A range near the end of any loop, or in a program without a `with` block, still ends the job. Those two have no test of their own.
The rule stays, because a continued job trains the pending batches, whereas the old stall never ended.

**A partial fix.** Batches that have failed only in the mass exits of one step are now retried together, and 8 per step only after a mass exit in a later step. The service keeps that step in memory, so a new service retries 8 per step.
The same work found that consumed suspects stayed in the schedule until the next epoch, so a single later exception moved batches. Only unconsumed ones count now.

| Simulated outage of 40 groups at their minimum, one run each | Steps that leave a gap, before | After |
|---|---|---|
| Two exceptions, fixed global batch | 5 | 1 |
| Two exceptions, one batch per group | 6 | 2 |
| Three exceptions, fixed global batch | 12 or more | 4 |
| Three exceptions, one batch per group | over 12 | 8 |
| Four exceptions, fixed global batch | over 12 | 10 |
| Four exceptions, one batch per group | over 12 | about 19, extrapolated |

A real range costs one more restart of its groups. Nine simulated ranges of 10 to 200 batches were quarantined exactly, in between 8% less and 17% more time. In one of them, all groups failed four times in a step instead of three.
A first version ended a job whose range was just far enough from its final step, since the failed retry could no longer be replaced. The joint retry now needs over two spare steps.

The replaced step itself always leaves a gap: whether its replacements succeed because the outage has ended is known only after a retry. Closing that gap needs a step that is computed, discarded and repeated with its first batches, which was not built.
A higher threshold than two exceptions would only move the case, and would take one of the launcher's six attempts from a long range. The tests are in `tests/scenarios/test_transient_exceptions.py`.

# A bad range near the final step left healthy batches pending, silently

**Found by.** The model tester `tester-batch4`. Release 0.6.0 also leaves gaps.

**Symptom.** A job exited with 0 and had up to 1,514 healthy batches pending. The simulator gave up to 2,148 with staggered restarts.

**What is lost.** The job still trains as many batches as its steps hold. Each distant batch displaces one nearer batch, so the trained set differs from the lowest healthy batches
by the rows that took distant ones. The rest of the gap are batches that the job would never have reached. But P8 allows no unreported gap, and the displaced samples are missing from that pass over the data.

## Causes and fixes

| Cause | Fix |
|---|---|
| Nothing reported pending batches. | The service warns at each run's end, and names them. This includes a `break` and a stop. |
| Non-finite gradients took distant replacements whatever the remaining steps. | If those steps cannot consume the gap, each group tries up to 32 batches in order. |
| After a jump, later steps replaced the range's batches with new ones, and never reached the healthy pending ones. | Near the final step, they take the highest pending batches first. |
| `close_final_gaps` undid a jump, but its batches stayed issued. So the distance doubled with every epoch change, and the first real jump was huge. | The planner gets the final step, and issues no such jump. The first real one passes over at least 32 rows. |

## Simulated results

The range begins in step 11, and the job has 3 groups unless noted. Each entry is one run.

| Bad batches | Final step | Healthy batches pending, before | After |
|---|---|---|---|
| 6, 18 or 60 non-finite | 11 | 36, 24, 30 | 0 |
| 6 or 18 non-finite, 6 batches per step | 11 | 113, 101 | 0 |
| 100 crashing | 30 or 40 | 86, 53 | 0 |
| 18 crashing | 11 | 120 | 105 |
| Largest of 112 crashing ranges, 1 or 3 groups | 11 to 40 | 2,148 | 105 |

**Cost.** The search in order waits up to 5 s per attempt. A final step with 60 non-finite batches took about 105 s instead of 7 s. With a fixed global batch each batch takes up to three attempts,
and the worst of 22 runs took 1,070 s. A similar one took 1,006 s instead of 6 s. The service knows only the current loop's final step, so a program of short loops pays this too.

## Rejected variants

| Variant | Outcome |
|---|---|
| An unbounded search in order. | It left at most 2 healthy batches, but took up to 17 s per bad batch, so a long range would stall a job for hours. |
| A bound of 32 rows. | A step in which only one group needs a replacement tries one batch per attempt. One run had not finished after 1,600 s. |
| A first jump of 16 rows. | It halved the gaps, but 23 instead of 16 of 256 runs reached the launcher's limit. |
| Keep every untried batch of a rejected list in the step. | It took up to five times as long. Only those below the range stay. |

## Why a gap can remain

A step is saved as soon as its batches succeed, so a probe beyond the range's end cannot be taken back. Without a gap, a search can therefore advance only by what the remaining steps consume, which is one row in the final step.
A launcher allows six exits per step, since it must end a program that always crashes. So a longer crashing range near the end means either a gap or code 8, and the job keeps finishing, as in 0.6.0.
Closing it needs a step that is computed and discarded, which changes the commit protocol and was not built. Hangs keep their distance, since a hang in a first computation takes long to detect.

A batch that fails in the last steps stays pending too. A quarantine needs failures in several steps, and the [attempt to count them in one](rejected-batches-left-pending.md) quarantined healthy batches.
A pending batch is tried again by a continuation, and the warning now names it.

**Tests.** `tests/scenarios/test_pending_batches.py`, with expected failures for crashing ranges and for long non-finite ones.

## The search stalled programs of short loops

The model tester `tester-batch5` measured that cost on real processes, with loops of 10 steps. The retry delay, which grows to 5 s, now stays at 0.1 s for the first 128 attempts of a search in order.
The times under "Cost" above precede that change. Each figure here is the longest step of one run, on a loaded machine.

| Non-finite batches | Before the search | With it | With the short delay |
|---|---|---|---|
| 40, one group | 3 s | 157 s | 35 s |
| 300, three groups | 18 s | 157 s | 20 s |
| 100, three groups with a fixed global batch | 13 s | Over 173 s | 64 s |

The search still needs up to 32 computations, or about 100 with a fixed global batch, so it can miss P5. It stays, since a stall is better than a gap.
`test_final_step_passes_a_non_finite_range_within_a_minute` has the fix and the expected failure.

# A long range of bad batches

**Problem.** With 300 adjacent batches that gave NaN, a step's replacements came from the front of the pool. The job cycled through two dozen
of them for good, since an attempt is evidence only if other batches complete its step.

**Decision.** Once four failed batches of a step have a failed neighbor, its replacements are new batches. While those fail too, the distance
doubles, up to 4,096. In the simulator the first step after batches 30 to 329 then took 16 s, against over 150 s.

| Attempt | Outcome |
|---|---|
| The distance is the size of the pool. | No gain, since the suspects' explicit rows hold the pending batches and the pool is empty. |
| Any four failures start the jump. | With every second batch bad, the job missed its `bad_batches` stall for over 60 s. |
| Only jump if no group keeps a gradient. | The range was not passed in 50 s, since some group is nearly always still computing. |

The quarantine of 300 batches still takes minutes, since each step repeats failing attempts with a growing delay.

**Test.** `tests/scenarios/test_bad_ranges.py`.

# `on_saved` ran twice for one step

**Found by.** The model tester `closing-record`, in one randomized job.

**Symptom.** Surviving ranks got `on_saved` twice for one step, with equal checksums, batches and metrics, and a later epoch.

**Cause.** All ranks 0 had crashed, and a standby took over without the commit. The recovery adopted the acknowledged step, and
the next epoch saved it again.

**Decision.** No promise is broken: both calls saw the saved state, and nothing was computed differently. The callback was never
promised to run only once. The API page now names this case. The code is unchanged, and there is no new test.

**Second review, for 0.7.0 (K16).** It stays open, by analysis. The rank cannot omit the second `SaveState`, which also saves its copy and ends the step in its queue. The Replica cannot omit the call either,
since DiLoCo and the frameworks record the repeated step through the same argument. A fix needs a filter around the program's callback in each of the four interfaces.

A verification before `on_saved` would not prevent a flipped bit, which can also flip during the call. It would add one checksum to each step's critical path: 8 to 9 ms for 256 MiB on one core.
Both cases have expected failures.

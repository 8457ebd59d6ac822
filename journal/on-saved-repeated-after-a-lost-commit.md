# `on_saved` ran twice for one step

**Found by.** The model tester `closing-record`, in one randomized job.

**Symptom.** Surviving ranks got `on_saved` twice for one step, with equal checksums, batches and metrics, and a later epoch.

**Cause.** All ranks 0 had crashed, and a standby took over without the commit. The recovery adopted the acknowledged step, and
the next epoch saved it again.

**Decision.** No promise is broken: both calls saw the saved state, and nothing was computed differently. The callback was never
promised to run only once. The API page now names this case. The code is unchanged, and there is no new test.

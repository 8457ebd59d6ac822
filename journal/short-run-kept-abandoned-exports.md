# A short restored run kept abandoned exports

**Found by.** An expected failure for the remainder of [the renaming of exports](stale-exports-after-restore.md).

**Symptom.** A job with `final-step-3` was restored to step 1 and ran to step 2. `final-step-3` kept its name.

**Cause.** The launcher renames only for a service that it has seen save a step, which took two statuses.

**Fix.** A loop that has computed a step proves the same, and the program file now has its last step. When the exporter ends, the launcher uses that step and a status from after its listing.
The case above failed with real processes before the fix, and passed after it.

**Open.** The listing runs in the background, so that a slow export directory delays no start. A job that ends before it still renames nothing. That race is also why the run above is no test.

**Test.** `test_short_run_of_a_restored_job_renames_a_later_export`.

# A failed resume was reported as a job without saved steps

**Found by.** The model tester `stage-check`.

**Symptom.** `run` gave up after 3 failures "before any step was saved", on a job with 20 steps.

**Cause.** A recovering service reports no saved step, and the launcher assumed 0.

**Fix.** `LauncherStatus.is_resuming` selects the limit of 6 failures, and another message.

**Test.** `test_failures_at_the_start_of_a_resume_do_not_deny_its_saved_steps`.

# torchtitan neither logged nor validated an audited step

**Found by.** The model tester `connectors` (wrong-12).

**Symptom.** With `--audit-interval 4` and `validation.freq=4`, no step was validated, and the job exited with 0.

**Cause.** A step was reported only in its own iteration, if it was saved by then. An audited step is saved only after the next iteration, which computes the audit's batch and returned early as a warm-up.

**Fix.** The Trainer keeps the last submitted step through the audit's iteration, and reports it there.

**What remains.** If all groups are killed between a step's commit and its report, no process logs or validates that step. Its maximum loss and gradient norm are not saved.

**Cost.** None.

**Test.** The case `llama_audited` of `test_job_equals_torchtitan_through_a_kill`, which fails on 0.6.0.

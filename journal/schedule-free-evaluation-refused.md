# A schedule-free optimizer's first evaluation ended a framework's job

**Found by.** The model tester `connectors` (program-4).

**Symptom.** After `optimizer.eval()`, all groups failed with `unsaved change`.

**Cause.** That call writes other weights, and only `Replica.use_saved_state` allowed it. Accelerate scripts make the call outside any evaluation that the integration sees.

**Fix.** While the job is open, `EvaluationMode` wraps `eval` and `train`. `eval` waits for the step's outcome and copies the weights. `train`, the next batch, a snapshot and the close restore
them exactly. A close repeats the `eval`, so that a run which stops after an evaluation has the plain framework's weights.

**Test.** `test_schedule_free_optimizer_evaluates_like_a_plain_run` in `tests/frameworks/test_common_programs.py`.

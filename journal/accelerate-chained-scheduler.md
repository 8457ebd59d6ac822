# A prepared ChainedScheduler crashed

**Found by.** The model tester `adapter-programs`.

**Symptom.** `AttributeError` in the first step.

**Cause.** The comparison with `total_steps` read `last_epoch`, which that class lacks.

**Fix.** A scheduler without it always steps.

**Test.** `test_chained_scheduler_steps`.

# `gather` of a training total covers one group after an evaluation

**Found by.** The model tester `fifth-clients`.

**Symptom.** A training accuracy that was gathered after the epoch's evaluation was 0.32 instead of 0.62. `accelerate.utils.gather` covers one group at any time.

**Cause.** The refusal depends on the order of calls, which is the same for a training total and an evaluation's total. The function does not involve the `Accelerator`.

**Failed attempt.** Refusing `gather` after an evaluation's loop fixed the first case, but refused the correct evaluation of `test_collectives_take_only_values_of_all_samples`.

**Open.** Comparing the value between groups would tell the two apart, but needs a new collective. Scripts import the function by name, often before the integration,
so a check would have to patch its code. Neither was tried.

**Test.** The triggers of `test_gather_of_a_training_total_is_complete_or_refused` are expected failures.

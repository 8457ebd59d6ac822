# `override_hyperparameters` was repeated or ignored

**Found by.** The model testers `clients` and `operator`.

**Symptom.** One crash raised a plateau schedule's rate from 0.001 to 0.1 on all groups. After `load_export`, or
with a scheduler in `state=`, the override had no lasting effect.

**Cause.** Every new process applied it. `load_export` replaced the constructor's values before the Replica read
them, and `base_lrs` of `state=` were not updated.

**Fix.** The state records each applied value and a plateau schedule's initial rate, so only another constructor
value applies. `load_export` passes the replaced values to the Replica.

**Cost.** The state's JSON has an optional sixth entry. A state of an earlier version has none, so its override
applies once more.

**Test.** `test_override_applies_once_per_constructor_value` in `tests/torch_adapter/test_restored_values.py`.

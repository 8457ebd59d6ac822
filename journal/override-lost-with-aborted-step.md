# An override was lost if other groups replaced its aborted step

**Found by.** The model tester `adapter-check`, as a lead from the code.

**Symptom.** A member that healed past the aborted step kept the old rate. Only a unit test has shown this.

**Cause.** An override counted as saved at any step after one that began with it, although that state was only applied.

**Fix.** It counts as saved only at the directly following step, and not if an earlier update was applied again in
between.

**Cost.** None.

**Test.** `test_override_is_repeated_if_other_groups_replace_its_aborted_step` in
`tests/torch_adapter/test_restored_values.py`.

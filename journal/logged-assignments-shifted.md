# Assignments that 0.3.0 logged were applied to other options

**Found by.** The model tester `operator-tools`.

**Symptom.** A killed job of 0.3.0, whose optimizer adds an option in its first step, failed its replay.

**Cause.** That version indexed the options at construction, and the replay indexed the current ones.

**Fix.** The replay uses those at construction.

**Cost.** None.

**Test.** `test_assignments_of_version_0_3_are_indexed_by_the_constructed_options` in
`tests/torch_adapter/test_parameter_order.py`.

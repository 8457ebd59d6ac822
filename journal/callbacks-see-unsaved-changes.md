# Callbacks saw the changes of the step in progress

**Found by.** The model tester `clients`.

**Symptom.** `on_saved` and `use_saved_state()` showed a counter of 10 at saved step 9.

**Cause.** Only buffers were exchanged for their saved values.

**Fix.** Small state and gradients are hidden too. Afterwards the step's and the block's changes are merged by key,
so that a plateau step inside the block keeps working. The first attempt also hid an override, which then
conflicted with that plateau step.

**Cost.** A value that both change is refused.

**Test.** `test_evaluation_in_a_step_sees_saved_values_and_its_changes_are_merged` in
`tests/torch_adapter/test_changes_outside_steps.py`.

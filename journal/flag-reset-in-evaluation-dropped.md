# A reset inside `use_saved_state()` was dropped

**Found by.** The model tester `adapter-check`.

**Symptom.** A flag that requested an evaluation stayed set, so each evaluation ran twice.

**Cause.** The block showed the saved `False`, so assigning `False` changed nothing. A plain dict does not reveal such a
write.

**Fix.** The block no longer hides an entry whose saved value is a boolean, a string or `None`. Refusing the block
instead would stop programs that never touch the flag in it. Callbacks still see only saved values.

**Cost.** A checkpoint that the block writes has the step's flags. The reset of a number or list to exactly its saved
value is still dropped.

**Test.** `test_evaluation_resets_a_flag_that_its_step_has_set` in `tests/torch_adapter/test_changes_outside_steps.py`,
with an expected failure for a number.

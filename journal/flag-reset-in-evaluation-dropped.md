# A reset inside `use_saved_state()` was dropped

**Found by.** The model tester `adapter-check`.

**Symptom.** A flag that requested an evaluation stayed set, so each evaluation ran twice.

**Cause.** The block showed the saved `False`, so assigning `False` changed nothing. A plain dict does not reveal such a
write.

**Fix.** The block no longer hides an entry whose saved value is a boolean, a string or `None`. Refusing the block
instead would stop programs that never touch the flag in it. Callbacks still see only saved values.

Other entries are shown as new objects, small integers included, so an assignment changes their identity. It is refused like
any second change: applying it would be wrong for `count += 0`, which was computed from the saved value.

**Cost.** A checkpoint that the block writes has the step's flags.

**Open.** `clear()` of a list or dict that was saved empty, and `pop(key, None)` of a key that the step has added, have no
effect on the shown object. A subclass could observe them, but `torch.load` would refuse a checkpoint that holds it.

**Tests.** `test_evaluation_resets_a_flag_that_its_step_has_set` and `test_reset_of_a_changed_entry_to_its_saved_value_is_refused`
in `tests/torch_adapter/test_changes_outside_steps.py`, with an expected failure for `clear()`.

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

**Containers.** `clear()` or `= {}` left the items that the step had added, since the shown container lacked them. Shown dicts and
empty lists now get unused memory, which `clear()` releases, so `__sizeof__` reveals the call (checked on CPython 3.11 and 3.14). A dict
that is cleared, or replaced by one without any of its values, is refused if the step has added a key to it.

The model tester `hook-check` found that each block doubled that memory in a dict that `load_state_dict` updates in place, until the member
died. A dict is now rebuilt first.

**Open.** `pop(key, None)` of a key that the step has added changes neither the dict nor its memory. Nor does `clear()` show if
`update()` follows it on a dict that was saved empty, or if a `state_dict()` returns copies. These were rejected:

| Option | Problem |
|---|---|
| Show a subclass that observes calls | `torch.load` refuses a checkpoint that holds it, and the outermost dict is the program's own. |
| Show the step's new keys | A checkpoint that the block writes would have entries of an unsaved step. |
| Observe calls with `sys.setprofile` | It has no arguments of a built-in method, and displaces the program's profiler. |

**Tests.** `test_evaluation_resets_a_flag_that_its_step_has_set` and `test_reset_of_a_changed_entry_to_its_saved_value_is_refused`
in `tests/torch_adapter/test_changes_outside_steps.py`, with the tests after them and an expected failure for each open case.

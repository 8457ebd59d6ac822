# Changes between loops and in evaluations were repeated or dropped

**Found by.** The model tester `clients`.

**Symptom.** A scheduler step after each `iter_steps` call ran again in a resume. A plateau step inside
`use_saved_state()` was lost if the run ended there.

**Cause.** The adapter recorded no expected values at a loop's end, and recorded them after an evaluation block
instead of before it.

**Fix.** Both are refused, as are changes in `on_rollback` and in a handler of `StepRefusedError`. Deferring them
to the next step would lose them in a resume. Buffers that change after
the last loop stay as the program set them.

**Cost.** Such programs must move the change into a step.

**Test.** `test_change_between_loops_is_refused` and the four tests after it in
`tests/torch_adapter/test_changes_outside_steps.py`.

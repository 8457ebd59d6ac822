# The callback states of `ckpt_path` survived a rollback to step 0

**Found by.** The model tester `adapter-programs`.

**Symptom.** With `ckpt_path="last"`, a restart and a rollback to step 0, `EarlyStopping` ended the job at step 28 instead of 46.

**Cause.** Step 0 uses the states that callbacks have when the group joins, and Lightning had loaded the checkpoint by then.

**Fix.** Step 1 saves the initial states of all callbacks, and later steps keep them, so a process learns them when it joins. One that has `ckpt_path` and
reaches step 0 without them is refused.

**Failed attempt.** `fit()` loaded only `Timer`'s state. The model tester `hook-check` found that `on_train_start` then applied a callback's initial state to the module,
so a resumed job trained differently.

**Failed attempt.** All callbacks were recorded before the load, and so before `on_fit_start`. The model tester `callback-check` found that a rollback to step 0 then
loaded and saved `None` for a value that this hook assigns, and every restart crashed.

**Test.** `test_rollback_to_step_zero_drops_the_callback_states_of_ckpt_path`, `test_on_train_start_sees_the_callback_state_of_ckpt_path`,
`test_rollback_to_step_zero_loads_a_callback_state_after_on_fit_start`.

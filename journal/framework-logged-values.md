# Logged means, counts and entries were wrong

**Found by.** The model testers `frameworks` and `reports`. The first test below also found the loss of a first step.

**Symptom.** `self.log` in `on_train_epoch_end` erased the epoch's means. Means were wrong for a name that some batches log, for `on_train_batch_end` after a resume,
and where groups began with different names. The `Trainer` miscounted tokens, repeated log entries, and evaluated initial weights in each restart.

**Cause.** Totals were published under the name of a hook that resets them. Sums were rebuilt from means that omitted some groups. A conflict of two new names dropped all
new names. Entries were compared by keys that a repeated epilogue lacks. `eval_on_start` ran before the group joined.

**Fix.** Totals have their own results. Groups that log nothing submit zeros, and counts are unweighted. A value in a conflicting slot goes into the next step.
`grad_norm` is no part of an entry's identity, and `eval_on_start` runs on the job's step 0.

**Cost.** 32 more metrics in a Lightning step.

**Test.** `test_epoch_means_cover_all_groups_and_processes`, and the tests of logs and tokens in `tests/frameworks/test_trainer_scripts.py`.

## Values of a dry run

**Cause.** A repeated epilogue gets the dry run's batch and outputs. The real outputs came from the weights before the saved step, which a restarted process lacks.

**Fix.** Lightning's loggers get no step value of a repeated `on_train_batch_end`. In Accelerate, the tensor of a dry run's only `backward()` becomes the saved step's mean loss.

**Cost.** Lightning also omits that one point of a value that depends on no batch.

**Test.** `test_logger_gets_no_value_of_a_dry_run`, `test_loss_tensor_of_a_dry_run_gets_the_saved_value`.

**Lightning's epoch totals.** The original call's value is lost with its process, and omitting the repeated call's would make even the mean of `batch_index` wrong.
So `on_epoch` is refused in that hook unless `batch_independent_metrics` has the name (`tests/frameworks/test_lightning_batch_end.py`).

**Accelerate's other values.** They were first left open. In [a later decision](framework-remaining-wrong-results.md), the attempt below succeeded once it kept
learning rates, declared names and the evaluation at an epoch's end.

**Failed attempt.** Accelerate logged only the values that equal `mean_loss`. That dropped correct learning rates, and failed `test_faults.py`.
A dry run on the saved step's own batch corrected a value that depends only on the batch, in a job of one group. Both Accelerate cases still failed, since
the loss came from weights that had trained on that batch. It was dropped: a resume would also read consumed data, which a program may have replaced on purpose.

## Values of a repeated epoch start

**Found by.** A model tester.

**Symptom.** A counter that `on_train_epoch_start` increments and logs was 2 instead of 1 after a kill or a rollback.

**Cause.** The dry run calls the hook on the model of a later step, and its values were kept.

**Fix.** The hook's first 32 values are saved with the step, and replace those of a dry run.

**Test.** `test_values_of_an_epoch_start_survive_a_fault`.

## Entries that a Trainer callback logs

**Found by.** The model tester `adapter-programs`. Reading the code for it showed the second case.

**Symptom.** After a resume, `log_history` had one of three entries with equal step and keys. Loggers got a callback's entry of a step that was never saved.

**Cause.** Entries were merged by step and keys, also within one process's file. Only the Trainer's own calls of `log` waited for the step's outcome.

**Fix.** An entry's identity includes its occurrence in the file, and entries keep their order. Every call of `log` waits.

**Test.** `test_entries_with_equal_keys_survive_a_kill_in_their_order`, `test_loggers_get_no_entry_of_a_callback_for_an_unsaved_step`.

## Logging after the backward pass crashed an undone step

**Found by.** The model tester `hook-check`.

**Symptom.** With `log` in `on_pre_optimizer_step` or `compute_loss`, a paused group exited with "weight=0.0 must be set before the step's first partial gradient".

**Cause.** The call learned that the previous step was undone. The step in progress was then discarded with weight 0, although parts of its gradient had been streamed.

**Fix.** They are withdrawn first.

**Test.** `test_log_after_a_streamed_gradient_survives_an_undone_step`.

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

**Open.** Lightning's epoch totals of that hook, and other values that Accelerate logs after `mean_loss` or an evaluation.

**Failed attempt.** Accelerate logged only the values that equal `mean_loss`. That dropped correct learning rates, and failed `test_faults.py`.
A dry run on the saved step's own batch was not built: it would log a loss that is biased low.

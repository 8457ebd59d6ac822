# A Lightning strategy's `reduce` returned one group's value

**Found by.** The model tester of the connectors (wrong-11).

**Symptom.** A `training_step` centered its targets with `trainer.strategy.reduce`. The job exited with 0 and the weights [0.312, -0.532] instead of [1.922, -0.703].

**Cause.** The strategy guarded only `all_gather`, and inherited `reduce`, `broadcast` and `reduce_boolean_decision` from `SingleDeviceStrategy`.

**Fix.** With several contributors, all four are refused in training unless `local_collectives=True` declares that the group's own value suffices. The count is that of the step, since a job of one contributor may grow.
Lightning's own `Timer`, `ModelCheckpoint`, `EarlyStopping` and `log_dir` call the last two between micro-batches and inside `training_step`, so no time window separates them from the program's calls. The caller's module does.

`all_gather` and `reduce` are refused in the validations of `fit()` too, beginning with the sanity check, since they may get a value that the program has kept from a training batch. No validation needs them, since each group evaluates all samples.

**Cost.** A program that gathers validation results, or broadcasts a value on which all groups agree, must omit the call or set the option.

**Test.** `test_collectives_of_the_program_need_a_declaration`.

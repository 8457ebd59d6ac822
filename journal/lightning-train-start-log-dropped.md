# Lightning dropped `self.log` of `on_train_start`

The model tester `fifth-clients` logged a parameter count there, which reached no logger, also with 0.4.0. Lightning reports such a value at the end of
epoch 0, but entering the job's position resets all results. The values are now logged again whenever a group enters epoch 0.
They need not be saved, since each process runs the hook before it joins.

Test: `test_lightning_reports_values_of_on_train_start_in_the_first_epoch`.

The model tester `attribute-check` showed that restoring the values after a rollback made Lightning infer a size from the last batch, which fails for a
custom class. They now have the size 1. Test: `test_restored_values_need_no_batch_size`.

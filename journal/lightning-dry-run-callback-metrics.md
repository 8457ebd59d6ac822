# A dry run changed Lightning's callback_metrics

**Found by.** A model tester, as a lead.

**Symptom.** After a kill or a rerun of a finished job, `callback_metrics` had the saved step's learning rate from `LearningRateMonitor("epoch")`, instead of that of the epoch's start.

**Cause.** The saved values were loaded before the dry run, whose hooks may assign to that dict without `self.log`.

**Fix.** They are loaded again where the dry run ends, which is the point of the step at which they were saved.

**Test.** `test_dry_run_does_not_change_callback_metrics`.

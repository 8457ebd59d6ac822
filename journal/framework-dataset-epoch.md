# A dataset's `set_epoch` was never called

**Found by.** The model tester `connectors`.

**Symptom.** Under the `Trainer` and Accelerate, each epoch had the samples of epoch 0.

**Cause.** The job's loader replaces Accelerate's, which makes that call.

**Fix.** Both integrations make it at each epoch's start, with the job's epoch.

**Test.** `tests/frameworks/test_epoch_changes.py`.

# strategy.connect raised before fit

**Found by.** The model tester `frameworks-check`.

**Symptom.** A checkpoint of an untrained module failed with "not attached to a Trainer".

**Cause.** `connect` and `save_checkpoint` read the module's trainer.

**Fix.** The preparation lock is installed in `setup_environment`, and a checkpoint without a trainer has no scores.

**Test.** `test_connected_module_is_saved_without_fit`.

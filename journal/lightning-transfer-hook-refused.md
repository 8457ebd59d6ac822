# Lightning's transfer hooks were refused as start hooks

**Found by.** The model tester `connectors` (program-4).

**Symptom.** A frozen encoder in `on_after_batch_transfer` was refused with `on_train_batch_start reads the weights`.

**Cause.** The guard opened at the batch's fetch, before the transfer hooks.

**Fix.** It opens after the strategy's `batch_to_device`.

**Test.** `test_lightning_batch_transfer_may_run_a_frozen_encoder` in `tests/frameworks/test_common_programs.py`.

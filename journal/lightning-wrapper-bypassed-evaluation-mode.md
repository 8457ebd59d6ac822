# Lightning refused the usual calls of a schedule-free optimizer

**Found by.** The model tester `tester-clients4` (find 3). It is a remainder of [the first fix](schedule-free-evaluation-refused.md).

**Symptom.** `self.optimizers().eval()` was refused as a change of a parameter, and `train()` in `on_train_epoch_start` as a read of the weights.

**Cause.** `LightningOptimizer` inherits from the optimizer's class, so it bypassed the wrapped methods of the instance. The guard of start hooks saw the job's own restoration of the weights inside `train()`.

**Fix.** The wrapper forwards both calls to the optimizer, and `train()` suspends the guard.

**Test.** `evaluate_through_lightning_wrapper` in `tests/frameworks/test_common_programs.py`.

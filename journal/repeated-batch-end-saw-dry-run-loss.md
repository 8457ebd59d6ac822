# A repeated `on_train_batch_end` assigned from a dry run's loss

**Found by.** The model tester `tester-checks` (its find 6). Release 0.6.0 has it too.

**Symptom.** The hook assigned `self.scale = 1 / (1 + outputs["loss"])`. The first step after a resume had 0.4915 instead of 0.6075.

**Cause.** By the code, the repeated epilogue gets the loss of a dry run with later weights, and its assignment still clears the missed change.

**Fix.** Each step has the loss of its `outputs` as the metric `output_loss`, and a dry run overwrites its own loss with that. It is exact in a step of one batch. Otherwise it is the mean, since the groups' own losses differ anyway.

**Rejected, by analysis.** Not counting the repeated hook's assignments would refuse the resume of every program that assigns a schedule there.

**Open.** The batch and the other `outputs` are those of the dry run, since they may be tensors of any size.

**Tests.** The last two of `tests/frameworks/test_lightning_repeated_hooks.py`, of which one is an expected failure.

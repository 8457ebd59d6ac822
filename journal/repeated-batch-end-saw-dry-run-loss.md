# A repeated `on_train_batch_end` assigned from a dry run's loss

**Found by.** The model tester `tester-checks` (its find 6). Release 0.6.0 has it too.

**Symptom.** The hook assigned `self.scale = 1 / (1 + outputs["loss"])`. The first step after a resume had 0.4915 instead of 0.6075.

**Cause.** By the code, the repeated epilogue gets the loss of a dry run with later weights, and its assignment still clears the missed change.

**Open.** No step saves its `outputs`. It was found too late in the round for a new refusal.

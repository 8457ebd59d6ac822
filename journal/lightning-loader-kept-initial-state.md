# A loader kept its DataModule's initial state after a resume

**Found by.** The model tester `tester-checks` (its find 3). Release 0.6.0 lost that state altogether.

**Symptom.** `train_dataloader()` copied `level` into the dataset, and each epoch's end raised both. After a resume, the rest of the epoch trained on level 1 instead of 2.

**Cause.** The loader is built before the job loads its state, and [only the initial states are compared](lightning-loader-missed-datamodule-state.md).

**Open.** A rebuilt loader would differ from an uninterrupted run's if the program does not pass its changes on to the dataset. A refusal would also hit every state that no loader depends on.

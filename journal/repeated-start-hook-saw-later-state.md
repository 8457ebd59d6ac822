# A repeated start hook saw the later state of its callback

**Found by.** The model tester `tester-checks` (its find 2). Release 0.6.0 has it too.

**Symptom.** `on_train_epoch_start` halved a callback's saved `scale`, and assigned it to the module. After a resume inside an epoch, the rest of it trained with 0.125 instead of 0.25.

**Cause.** By the code, the repeated hook gets the callback's state of the saved step, which already has that epoch's change. Its assignment clears the missed change without a comparison with the job's value.

**Open.** A fix must save the callbacks' states of the epoch's start, which adds to the stored state. It was found too late in the round for that.

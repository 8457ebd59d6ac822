# A validation between two micro-batches lost its write to a buffer

**Found by.** The model tester `tester-clients` (its find 4).

**Symptom.** A Lightning hook halved a buffer after each validation. Three of six writes vanished, and the weight was -8.75 instead of -4.92.

**Cause.** Such a validation sees the buffers without the micro-batches' changes. `FrameworkLoop._use_saved_buffers` afterwards reloaded all buffers from its copy.

**Fix.** Each buffer comes from the side that has changed it, and one that both have changed is refused. The write also reaches a checkpoint inside the block, and the step's later validations. All three frameworks use this code.

**Cost.** One more copy and a comparison of the buffers per evaluation inside a step.

**Tests.** The buffer tests of `test_lightning_inner_validation.py`.

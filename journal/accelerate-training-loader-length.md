# An evaluation on Accelerate's training loader had more batches than its length

**Found by.** The model tester `client-programs`.

**Symptom.** A mean that divided by `len(loader)` was 3.0 instead of 1.0. `total_batch_size` was one group's.

**Cause.** The length is one group's share, and an evaluation covers all samples.

**Fix.** A script that uses both is refused. A length that follows the last iteration would be wrong for the training loss, and merged batches would multiply
the memory by the group count. `total_batch_size` covers all groups.

**Cost.** The refusal includes scripts whose evaluation does not divide by the length.

**Test.** `test_loader_is_refused_where_its_batches_differ_from_those_under_ddp`.

## The refusal came after the training

**Found by.** The model tester `torch-check`.

**Symptom.** A last pass over `tqdm(train_loader)` was refused before `save_model`.

**Cause.** tqdm and `list` read the length, and the loader cannot tell what a length is used for.

**Withdrawn fix.** After the last step, the refusal is a warning. Once a pass has begun after the script's loop, the length counts all batches.

**Correction.** The refusal applies after the last step again, since the steps are saved and a corrected script writes the model without training.
With the warning, a mean was wrong if it divided such a pass by a length that was read earlier or inside the loop, or a training total by a later one.
Merging batches would make both right, but changes the batch size, and batches of a custom sampler may not collate.

**Test.** `tests/frameworks/test_accelerate_scripts.py`.

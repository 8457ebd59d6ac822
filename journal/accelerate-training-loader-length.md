# An evaluation on Accelerate's training loader had more batches than its length

**Found by.** The model tester `client-programs`.

**Symptom.** A mean that divided by `len(loader)` was 3.0 instead of 1.0. `total_batch_size` was one group's.

**Cause.** The length is one group's share, and an evaluation covers all samples.

**Fix.** A script that uses both is refused. A length that follows the last iteration would be wrong for the training loss, and merged batches would multiply
the memory by the group count. `total_batch_size` covers all groups.

**Cost.** The refusal includes scripts whose evaluation does not divide by the length.

**Test.** `test_loader_is_refused_where_its_batches_differ_from_those_under_ddp`.

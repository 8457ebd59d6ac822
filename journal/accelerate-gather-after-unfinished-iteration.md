# An unfinished iteration disabled the refusal of `gather`

**Found by.** The model tester `fifth-clients`.

**Symptom.** After one `next(iter(loader))`, `gather` of a training batch's item count silently covered one group. The weights were 31% from DDP's.

**Cause.** Accelerate unregisters a loader only when its iteration ends, so `in_dataloader` stayed true, and each training batch counted as an evaluation's.

**Fix.** With several contributors, a registered loader counts only if an evaluation's batch has followed the latest training batch.

**Test.** `test_unfinished_iteration_allows_gather_only_for_evaluations`.

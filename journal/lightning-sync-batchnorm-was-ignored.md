# `sync_batchnorm=True` was ignored

**Found by.** The model tester of the leads (wrong-11).

**Symptom.** Each of two groups normalized with the statistics of its own batch, without a warning.

**Cause.** Only Lightning's parallel strategies convert the layers. An explicit `SyncBatchNorm` is local too, since torch falls back to `batch_norm` without a process group.

**Fix.** Both are refused before the first `training_step` of a step with several contributors. Supporting them would need a collective across groups inside the forward pass.

**Cost.** One pass over the modules per process.

**Test.** `test_synchronized_norm_is_refused_with_several_contributors`.

# The rows of an old two-dimensional export were joined in the wrong order

**Found by.** Model testers, from the documented limits.

**Cause.** An export of 0.2.0 records no mesh. Four shards of axis 0 may come from `fully_shard` alone, or from a 2 × 2 mesh,
which interleaves them. Only a warning said so.

**Fix.** The join is refused if the shard count is composite, and all sharded tensors are parameters of `Linear` or `Embedding`
that are split along axis 0. Any other tensor with that count shows that the mesh had one dimension, since torch's tensor
parallelism does not split it so.

**Cost.** Such an export of `fully_shard` alone is refused too. Both load into a model with the job's sharding.

**Test.** `tests/torch_adapter/test_old_exports.py`.

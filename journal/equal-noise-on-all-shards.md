# A step hook drew the same noise for all shards and seeds

**Found by.** Model testers.

**Cause.** An update was seeded by its step index alone.

**Fix.** The update carries the job's seed, so one without it replays as before. A random operator whose first argument is a
sharded DTensor, or the local part of a sharded parameter, its gradient or its optimizer state, is also seeded by the shard.
A seed per rank was rejected, since replicated parameters would diverge. So `torch.randn(shape)` is equal on all ranks.

**Tests.** `test_noise_of_a_step_hook_*` in `tests/torch_adapter/test_sharded_arithmetic.py`.

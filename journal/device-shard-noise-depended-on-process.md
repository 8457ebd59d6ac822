# On a device, a process's first random draw for a shard differed

**Found by.** The model tester `review` (wrong-12), on the emulated device. Nothing here has run on a GPU.

**Cause.** The first random DTensor operator of a process creates DTensor's tracker, whose constructor copies rank 0's generator state to all ranks. That replaced the seed of the shard or the batch.

**Fix.** A Replica whose model has DTensors on a device creates the tracker itself, without that copy. The Replica seeds every batch and update anyway.

**Cost.** None per step.

**Test.** `test_noise_of_a_shard_is_independent_of_earlier_draws`. It gives the emulated device a generator with a seed and an offset, adapted from the tester's.

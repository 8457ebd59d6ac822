# On a device, correct dropout of a sharded DTensor was refused

**Found by.** The model tester `review` (program-1), on the emulated device.

**Cause.** The guard assumed that equal generator states give equal masks. On a device, DTensor keeps the states equal and gives each shard an offset.

**Fix.** The guard skips a call whose input is a DTensor on a device, while the tracker applies those offsets.

**Cost.** One type test per observed call.

**Test.** `test_dropout_of_a_sharded_activation_trains_with_independent_masks`.

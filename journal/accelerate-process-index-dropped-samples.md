# An Accelerate script that sharded by `process_index` trained on one shard

**Found by.** The model tester `tester-clients` (its find 1).

**Symptom.** With `split_dataset_by_node` and two groups, half of the samples were trained twice, and the others never. A schedule sized by `accelerator.state.num_processes` ended halfway.

**Cause.** `num_processes` was the contributor count, but `process_index` was 0 in every group, and `state` described one process.

**Fix.** With several contributors, a read of `process_index` is refused unless `constant_process_index=True` declares it. `accelerator.state` has the same count and the same refusal.
The group's number is no alternative: any group must be able to load any batch. `PartialState()` and `AcceleratorState()` still describe one process, so a shard by those has all samples.

**Cost.** A script that only prints the index, or adds it to a seed, needs the declaration.

**Test.** `test_process_index_and_sum_need_a_declaration`, which fails on 0.6.0.

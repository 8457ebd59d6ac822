# Collectives and metric objects covered one group

**Found by.** The model testers `frameworks` and `reports`.

**Symptom.** After an epoch, `reduce` counted 30 of 60 samples, a slice by `process_index` gathered half of them, and two groups logged accuracies of 1 and 0.

**Cause.** Each group is a world of one process for the framework, while `num_processes` counts all groups.

**Fix.** A metric object's value in a step is averaged. The rest is refused: the sum of `reduce`, a collective that follows no prepared evaluation loader, and
`compute()` over training batches. Multiplying a sum by `num_processes` would be right for a training count and wrong for an evaluation's, which covers all samples.

Lightning's `all_gather` in training, and `sync_dist` outside a step, are refused too. The strategy had never seen `sync_dist`, which Lightning drops unless
`is_distributed` is true.

**Cost.** Scripts with these calls need a change.

**Test.** `test_collectives_take_only_values_of_all_samples`, `test_metric_object_is_averaged_per_step_and_refuses_a_local_total`.

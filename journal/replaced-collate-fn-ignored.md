# A replaced `collate_fn` was ignored

The model tester `fifth-clients` assigned one to the training loader in a Lightning hook. The weights ended 14% from plain Lightning's, also with
0.4.0, since the job's loader copies the function once. Lightning and `Trainer` now refuse the next batch. Adopting the function would let
a restarted group, which misses a single assignment, train on other data than the rest.

Plain Accelerate iterates an inner copy, so it ignores an assignment to the original or the prepared loader too. The adapter reads a
`DataLoader` at each `iter_batches` call, as `iter()` does. Both are unchanged.

Tests: `test_lightning_refuses_a_replaced_collate_fn`, `test_trainer_refuses_a_replaced_collate_fn`.

The model tester `attribute-check` found two regressions. The check compared an unchanged collator with itself, which raised for one with a tensor
field; it now tests the identity first. And a `Trainer` whose loader is a list or a stream of batches had no `collate_fn`. That source was also taken
for a dataset of samples, so it is now wrapped in a `DataLoader` without batching. The check also covers `batch_sampler.batch_size`, whose change
that tester saw ignored. The tests are in `tests/frameworks/test_trainer_attributes.py`.

# `count_consumed_samples` counted a batch sampler's batches

**Found by.** Model testers.

**Cause.** Each item of a batch sampler is one batch of unknown size.

**Fix.** The call is refused. An exact count needs the sizes of all consumed batches, which no process records.

**Test.** `test_sample_count_of_a_batch_sampler_is_refused` in `tests/torch_adapter/test_loader.py`.

# Other micro-batches repeated and skipped a stream's samples

**Found by.** The model tester `adapter` (wrong-9). A resume with `batch_size=4, micro_batch_count=2` instead of `batch_size=8` skipped 260 of 2,048 samples.

**Cause.** A shuffle window's seed and length, and the seeds of the reads, follow from the micro-batch size. Only the product was an input.

**Fix.** Stateful streams declare `micro_batch_size`. A later loader of the same streams in one process had the same hole, also for `stream_count` and `shuffle_window`, and is refused too.

**Rejected.** Deriving the windows from whole batches would have changed the order of every stored job with micro-batches.

**Cost.** A deterministic stream without a window now needs `override_inputs="micro_batch_size"` for such a change, although its order is the same.

**Tests.** `test_resume_with_other_micro_batches_is_refused` and `test_later_loader_with_another_order_is_refused`.

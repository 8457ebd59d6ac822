# The loader's seeds broke the partition of stateful streams

**Found by.** The model tester `field` (wrong-9). Streams that shuffle all samples alike and keep every `count`-th one skipped 159 of 480 samples.

**Cause.** The loader gave each stream a seed of its own for `create_stream`, for its `generator` and for its first read.

**Fix.** All streams have one seed there, and their own seeds from the second item of a pass on.

**One seed for everything would have been a new bug.** Streams that ignore their index and sample with replacement would have become equal, and a `generator` that the program
seeds by index would have given every stream the same noise. `choose_seeds` therefore creates streams 0 and 1 once. A generator whose states differ keeps its own seed, and
so does everything if their first 48 items are equal, since equal streams are no partition.

**Cost.** Four more calls of `create_stream`, and usually two more items, per loader. A stream whose first items depend on the seeds has a new `sample_order`, so its stored job
resumes only with `override_inputs`. Giving all streams the former seed of stream 0 would have kept that digest, and changed the other streams' order silently. If a seed decides only
items after the first 48, the digest stays equal, and only the cursors reveal the change.

**Test.** `tests/torch_adapter/test_stream_partitions.py`.

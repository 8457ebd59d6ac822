# Streams that differ only by a tag shared one order

**Found by.** The model tester `tester-adapter`, in the [fix of wrong-9](common-seed-duplicated-streams.md). It was a regression from 0.6.0.

**Cause.** If the seed decided the first items and no two streams were equal, the loader guessed that the streams draw a partition, and gave them one seed. Streams that sample one source under different tags look the same.

**Fix.** The guess is deleted. Such streams are refused when the loader is created, until they declare `has_common_seed`. Without a declaration, every admitted stream has the seeds of 0.6.0.

**Options, by analysis only.** Comparing the fields of the items finds a tag in a tuple, but none that is a prefix token or an offset. Reading a whole pass under two seeds is sound, but possible only for small datasets, so a program would pass its test and be refused in production.

**Cost.** A stream that shuffles a fixed shard with a global generator, such as a `StatefulDataLoader` with `shuffle=True`, was correct in 0.6.0 and now needs `has_common_seed = False`. Its stored jobs already did.

**Test.** `test_streams_that_differ_by_a_tag_sample_independently` in `tests/torch_adapter/test_known_programs.py`.

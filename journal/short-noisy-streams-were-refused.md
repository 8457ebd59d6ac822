# Short streams with noise were refused

**Found by.** A model tester, as a regression of the [seed probe](common-seed-duplicated-streams.md). Streams of fewer than 48 items with noise from the global generators had to declare `has_common_seed`.

**Cause.** The common seed also decides the noise in the first item of each pass, but the probe ignored only that of the first pass.

**Fix.** It ignores the first item of every pass, unless all passes have one item. Streams with their own sources and equal seeds, and noise that hides a sample's identity, still need the declaration:
their items are those of streams that draw a partition, which would otherwise skip and repeat samples.

**Tests.** `test_short_shards_with_noise_from_the_global_generator_are_accepted` and `test_short_shards_of_one_shuffle_are_refused`.

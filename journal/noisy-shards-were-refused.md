# Fixed shards that draw noise were refused

**Found by.** The model tester `tester-clients`. Eight disjoint shards drew a noise value per sample from a generator of their own. They first [shared one seed](tagged-streams-shared-one-order.md), and were then refused. 0.6.0 trained them correctly.

**Cause.** Any effect of the seed on items 2 to 48 counted as a seeded order.

**Fix.** `streams/noise.py` admits streams with their own seeds, as in 0.6.0, if two tests hold for streams 0 and 1. Under another seed, each item still has the most equal elements with the item at its position, and the stream's state has an entry that depends on both the seed and the position.

**Why two tests.** The items `(row, noise)` look exactly like `(counter, shuffled row)`, so items alone would admit a broken partition. The state alone would admit a partition that is drawn item by item. Each of the two fails the other test.

**Limits.** Noise that changes every element of an item, or that is drawn before the first item, still needs `has_common_seed = False`. A drawn partition passes if its items also have a field that identifies them under any seed and its state has an advancing generator.

**Cost.** Streams that were refused are opened up to four more times, for 48 items each.

**Tests.** `test_fixed_shards_draw_their_own_noise_without_a_declaration` and `test_seeded_samples_are_not_taken_for_noise` in `tests/torch_adapter/test_stream_partitions.py`.

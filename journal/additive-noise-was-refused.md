# Streams with a fixed order and additive noise were refused

**Found by.** The model tester `tester-checks` (its find 7). Release 0.6.0 ran them.

**Symptom.** Streams yielded `features[row] + noise`, with noise from their `generator`. The error said that their order depends on the seed.

**Cause.** By the code, `_has_fixed_samples` needs equal elements to recognize a sample.

**Open.** The error's remedy works, and the changelog's upgrade step now names this case. A tolerance could admit streams that draw their partition.

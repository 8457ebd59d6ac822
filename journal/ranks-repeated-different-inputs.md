# The ranks of one warm-up got different inputs

**Found by.** A model's review of the warm-up check (K66).

**Symptom.** Ranks could see different values of `contributor_count` or `batch_index` in one warm-up, and so mismatch their collectives.

**Cause.** Each rank replaced those inputs with the ones in its own `warmup-check.json`, and a rank with a new disk has none.

**Fix.** The ranks report their stored inputs when they join, and the leader sends those of the lowest such rank to all.

**Test.** `tests/member/test_warmup_inputs.py`.

# A changed buffer with an infinity stalled the job

The model tester `clients` widened an attention mask. Its values travel with the gradients, so each
contribution was rejected as not finite.

Infinities now travel as huge finite values, and a mean that includes one is decoded to it. If groups have
opposite infinities, the positive one wins. A changed float64 buffer with a finite value above 2^140 is
refused. NaN still rejects the batch.

Test: `tests/torch_adapter/test_extreme_values.py`.

# The norm counted a weight of two pipeline stages twice

**Found by.** Model testers, from the documented limits.

**Symptom.** With tied embeddings, `max_grad_norm` clipped more than in one process.

**Cause.** No argument declares the tie.

**Fix.** At each submission, the stages exchange digests of each dense parameter and its gradient. A parameter whose values
and nonzero gradient equal those in an earlier stage is left out of the norm. Values alone would not do, since stages with
one seed start with equal weights.

**Cost.** With `pipeline_mesh` and `max_grad_norm`, a step has one more collective, and hashes the parameters and gradients.

**Test.** `test_weight_of_two_stages_counts_once_in_the_norm` in `tests/torch_adapter/test_sharded_arithmetic.py`.

# A weight of two pipeline stages diverged

**Found by.** The model tester `connectors`.

**Symptom.** With three groups, equal gradients gave copies that differed in their last bits, and `load_export`
could not join the stages.

**Cause.** Each sum began with its slice's owner, and the stages have different slices.

**Fix.** Every sum is in ascending order of groups. The topologies that one group count selects then give equal
bytes.

**Cost.** None is expected; it was not measured. The optional `ring` topology keeps its order.

**Test.** `test_mean_does_not_depend_on_the_position_or_the_size` in `tests/collective/test_results.py`.

# The parts of a split activation share a dropout mask

**Found by.** Model testers, from the documented limits.

**Cause.** Tensor-parallel ranks have one seed, which a replicated activation needs: with different masks, their replicated
weights would diverge.

**Open.** `ColwiseParallel` returns a plain local tensor, so `dropout` gets the same type and shape for a split and for a
replicated activation, and draws from the same generator. Only the program knows which it is. Switching the seed between a
column-wise and a row-wise layer would guess, and a wrong guess, as for a parallel branch, makes replicas diverge. A plain
tensor-parallel loop with one seed has the same masks.

**Failed attempts.** Two prototypes chose each dropout's seed on two ranks. Both gave a split activation different masks, and both
turned a correct program into a silently wrong one:

| Evidence of a split | Failure |
|---|---|
| The autograd graph leads to `to_local()` of a sharded DTensor | A reentrant `checkpoint` has no graph in its first pass, so its second drew another mask. An activation that was all-reduced in place counted as split, so its replicas got different masks. |
| The input's bytes differ, and so seed the mask | Replicas that differ in one last bit got different masks. Forward passes are not required to be deterministic. |

**Test.** An expected failure in `tests/torch_adapter/test_sharded_arithmetic.py`.

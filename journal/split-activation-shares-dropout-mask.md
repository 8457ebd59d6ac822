# The parts of a split activation share a dropout mask

**Found by.** Model testers, from the documented limits.

**Cause.** Tensor-parallel ranks have one seed, which a replicated activation needs: with different masks, their replicated
weights would diverge.

**Why the seed is not corrected.** `ColwiseParallel` returns a plain local tensor, so `dropout` gets the same type and shape for a split and for a
replicated activation, and draws from the same generator. Only the program knows which it is. Switching the seed between a
column-wise and a row-wise layer would guess, and a wrong guess, as for a parallel branch, makes replicas diverge. A plain
tensor-parallel loop with one seed has the same masks.

**Failed attempts.** Two prototypes chose each dropout's seed on two ranks. Both gave a split activation different masks, and both
turned a correct program into a silently wrong one:

| Evidence of a split | Failure |
|---|---|
| The autograd graph leads to `to_local()` of a sharded DTensor | A reentrant `checkpoint` has no graph in its first pass, so its second drew another mask. An activation that was all-reduced in place counted as split, so its replicas got different masks. |
| The input's bytes differ, and so seed the mask | Replicas that differ in one last bit got different masks. Forward passes are not required to be deterministic. |

**Fix.** This entry first concluded that there is none, but a refusal needs no guess that changes the training. A `TorchFunctionMode` summarizes 4,096 to 8,192
elements of each dropout's result under the generator's prior state. Ranks with equal states and different results are refused before the step is submitted.
The first version compared the inputs of direct calls in a process's first step. Results also cover attention and recurrent layers, whose masks are drawn inside.

**Under `torch.compile`.** No eager call remains to observe, so any traced dropout is refused unless `allow_shared_dropout_masks` is set. The mode is inactive
in the body of a traced `checkpoint`. Entering it there failed with `HOP: Unsafe side effect`, so the body's graph is searched, through torch's private
`InstructionTranslator`. An eager first step was rejected without a trial, since a batch's gradient would depend on which step a process begins with.

**Cost.** Only ranks that share samples pay. Four tensor-parallel blocks of width 256 on two CPU ranks, with 512 rows, took 81.0, 81.6 and 81.3 ms per forward and
backward pass instead of 78.8, 78.0 and 77.8. These are medians of 25 alternating passes, on 32 cores with a load average of 35.

**Test.** `tests/torch_adapter/test_dropout_masks.py` and `test_sharded_arithmetic.py`.

# One of two groups' checkpoint is replaced with random weights

Model testers listed this documented limit. Group 1 alone loads a checkpoint, and group 0's
random weights become step 0.

The library gets two unequal states, exactly as from an unseeded program, which must keep working. So any rule
that refuses or prefers one of them does the same to that program. PyTorch's version counters were tried as
further evidence: a `Linear` has 1, and 2 after `load_state_dict`, but 0 with `assign=True`. The higher counter
can therefore be the random weights, and preferring it would discard a checkpoint that group 0 loads.

Equal states of torch's generator would suggest a seeded program, whose two states should then be equal, and so justify a refusal. But
`transformers.Trainer` seeds it in its constructor, after an unseeded model was created, so that would refuse its usual script.
Observing `load_state_dict` needs a patch of `nn.Module` before the Replica exists, and misses `from_pretrained` and `copy_`.

**Decision.** If all known states differ, group 0's becomes step 0 and the job waits for it, as in DDP. A program that loads its checkpoint
in another group names it with `initial_state_group`.

**Failed attempt (2ec1070).** That rule was first withdrawn, since simulator seeds 213 and 10007100985 and one member test stalled. All
three destroy group 0 before step 0 and then required a start from another group's distinct state, which is the wrong result itself.
They now require the stall, its reason and its end. The first version also had two defects: `recover --force` did not end the stall, and
a group 0 that was leaving waived the wait, which the simulator's new check of step 0's origin found in seed 201.

Tests: `tests/member/test_ambiguous_initial_state.py`, `tests/member/test_sources.py` and `simulator/initial_state.py`.

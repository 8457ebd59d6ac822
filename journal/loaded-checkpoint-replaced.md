# One of two groups' checkpoint is replaced with random weights

Model testers listed this documented limit, which is open. Group 1 alone loads a checkpoint, and group 0's
random weights become step 0.

The library gets two unequal states, exactly as from an unseeded program, which must keep working. So any rule
that refuses or prefers one of them does the same to that program. PyTorch's version counters were tried as
further evidence: a `Linear` has 1, and 2 after `load_state_dict`, but 0 with `assign=True`. The higher counter
can therefore be the random weights, and preferring it would discard a checkpoint that group 0 loads.

Equal states of torch's generator would suggest a seeded program, whose two states should then be equal, and so justify a refusal. But
`transformers.Trainer` seeds it in its constructor, after an unseeded model was created, so that would refuse its usual script.
Observing `load_state_dict` needs a patch of `nn.Module` before the Replica exists, and misses `from_pretrained` and `copy_`.

Expected failure: `tests/member/test_ambiguous_initial_state.py`.

**Failed attempt (2ec1070).** If all known states differed, the job waited for group 0's, as DDP does. Simulator seed 213 and
`test_groups_return_to_their_own_states_if_all_hold_parts_of_a_lost_one` then stalled, since they require a start without
group 0. The rule was withdrawn. It needs reviewed replacements of both checks that require the stall and its end.

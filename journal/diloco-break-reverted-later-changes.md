# A held DiLoCo iterator reverted the changes after its `break`

**Found by.** A model tester of the frameworks. 0.6.0 was correct.

**Symptom.** After a `break` from `bar = tqdm(diloco.iter_steps(n))`, the program lowered `lr` and froze a layer. The next loop had neither change.

**Cause.** The loop ended only when the variable was rebound, and then restored `param_groups` and the flags.

**Fix.** An iterator cannot tell an immediate release from a late one, so every `break` has one rule: it keeps the flags, and the floating-point options that were assigned after the last inner step.
A step hook separates those from an optimizer's own entries, such as Prodigy's `d`. A new loop ends a held one first. A change of the optimizer's `state` under a held iterator is still undone, as in 0.6.0.

**Cost.** Each inner step reads the entries of `param_groups` once: 21 µs for an AdamW with two groups.

**Test.** `test_changes_after_a_break_from_a_held_iterator_apply`.

**Why the `state` stays open.** Under a held iterator, no code of the library runs between the last inner step and the release. `state.clear(); break` and `break; state.clear()` therefore look the same.
The first belongs to the undone step, which the next loop repeats, and the second must stay. A prototype that kept the cleared state made the second exact (largest error 0 instead of 0.0033),
and the first wrong (0.0014 instead of 0). A refusal would equally hit the first, which is correct today. `test_inner_state_that_is_cleared_after_a_break_stays_empty` remains an expected failure.

# An optimizer with growing state cannot be passed to a second stage (open)

**Found by.** The model tester `tester-adapter`, as a lead. The second Replica is refused, also on 0.6.0.

**Cause.** The layout comes from two trial steps of the optimizer as it is, so a trained one gets more slots than the job has.

**No fix was tried.** The layout would have to come from the job instead. Creating the model and the optimizer again for each stage works.

**Test.** `test_growing_optimizer_state_continues_in_a_later_stage` has that workaround, and a strict expected failure.

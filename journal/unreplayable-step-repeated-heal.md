# A heal across an unreplayable step repeated without end

The simulator showed this, and a model tester reproduced it with `--restart-scope rank`. A rank that could not
replay a step exited, its siblings reported the old snapshot, and the next process failed on the same step.

After three mismatches, a learner of a running job now fails the transfer and gets a newer snapshot. It raises
`ReplayMismatchError` after three more. A first attempt failed the transfer and exited at once. That changed
nothing, since the service forgets a failed snapshot when the group's session ends.

Test: `tests/member/test_unreplayable_step.py`.

# Hung batches delayed one step by over 60 s

**Found by.** The simulator, seeds 1053156 and 1025299 at d65e36f.

## A hang was charged to a batch that had already failed

One group exited in the last step of an iteration, and its batch moved to the other group, which already hung on its own. The hang was charged to the
moved batch, and ignored as its second failure in that step. The hung batch then went to a new process, and cost another 40 s.

**Fix.** Such a hang still counts as no attempt, but marks the step, whose next row therefore takes new batches.

**Test.** `test_hung_batch_beside_an_exit_at_the_end_of_an_iteration_costs_one_timeout` in `tests/scenarios/test_runs.py`.

## Hangs in first computations (open)

A first computation may compile, so it gets at least 40 s, and twice that after its group's previous process was killed in one. If no other group can
save the step, two such hangs exceed 60 s. In seed 1025299, the doubled limit alone did. The service cannot tell them from a compilation, and a lower
or constant limit would kill a slow healthy start forever.

**Test.** `test_restarted_group_saves_a_step_within_60_seconds_beside_hung_batches` is an expected failure in `tests/scenarios/test_known_stalls.py`.

Seeds 1119763 and 1133500 at 2bcdfd1 fail on this too: two consecutive processes of one group hang in their first computations. The first is
removed after about 40 s, and the second is still awaited after 60 s.

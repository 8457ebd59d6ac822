# The next run started before a stopping run had saved its claimed step

**Found by.** The simulator, seed 1120718 at 2bcdfd1.

**Symptom.** All groups were healthy, and the job stalled permanently with `the next step waits for the start or heal of group 1`.

**Cause.** A stop waited for a step that may have been saved. Its only group was silent when a group of the next run arrived, so that run started.
The returning group's iteration could not end before the claimed step, and no epoch admits a group of an ended run. The minimum required that group.

**Fix.** The next run waits for a claimed step as it does for step 0, and its groups help to save it.

**Test.** `tests/scenarios/test_stop_with_claimed_step.py`. Both cases that resume a group fail without the fix.

## A claim that arrives in the next run

A run may also end with a logged commit while an unreachable group has written the following step. After a restart of the service, that group's report
claimed the step in the next run, and its own loop waited for it forever. The exemption of an ended run applied only while that run was the current one.
It now depends on each group's run. Test: `test_group_that_missed_a_stop_finishes_during_the_next_run`.

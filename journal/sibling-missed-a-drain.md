# The sibling of a drained rank waited until the end of the run

**Found by.** The model tester `known`.

**Symptom.** A rank that was paused or cut off for 90 s waited for a sibling that had left on SIGTERM.

**Cause.** The service forgot the drain after 90 s.

**Fix.** It keeps the drain until a new process of the group connects after that time.

**Cost.** Still open for a sibling that the service first hears of after 90 s: it looks like the first process of a
restart.

**Test.** `test_paused_rank_follows_a_sibling_that_left_long_before`.

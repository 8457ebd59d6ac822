# Staggered signals to all members left launchers running

**Found by.** The model tester of the second batch. It was a regression of [the rule for a member's signal](member-signal-ended-sibling-launchers.md).

**Symptom.** All members of three groups of two ranks got SIGTERM, under a second apart. Two to four of six launchers never exited. With `--max-restarts 0`, one member's SIGTERM made the launcher of the group's other machine exit with 8.

**Cause.** The first signal drains the whole group. A later one finds its rank outside the Replica, or already exited, so that rank's launcher waited for a replacement of its sibling. That restart counted as a failure outside a pool.

**Fix.** A rank that dies of SIGTERM counts as signalled. A waiting launcher exits once all groups of the job are drained, which covers the ranks that had already exited. An orderly drain by a sibling's member or launcher counts toward no limit. Counting no failure after any stop of a sibling was rejected: a launcher that gives up announces its stop too, and its sibling would no longer give up with it.

A signal could also drain the group before a launcher had seen it connected, which 1 of 10 runs of the new tests showed. A release now counts as that connection.

**Cost.** If one member of every group gets SIGTERM, all launchers exit with 0, as in 0.6.0.

**Not covered.** A pool's launchers keep waiting, since spares may replace the signalled machines. So does that of a job with one group, where a rank that has exited before its signal looks like one that was never meant to get any. `drain` refuses a group whose launchers are already waiting. With `--restart-scope rank`, the other launchers still exit, as in 0.6.0.

**Test.** `tests/launcher/test_member_signals.py`.

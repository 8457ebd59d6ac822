# A stalled job waited minutes for a learner's replay

**Found by** the model tester `tester-data`. Of 3 groups, one was a learner behind 4 Mbit/s, about 60 updates of 2 MB behind. Then a second group was lost.

**Cause.** `select_snapshot` chooses the head in a stall, but only for a new transfer.

**Fix.** Below the minimum, the service aborts a transfer whose remaining replay takes over 15 s and is over twice as large as the state, if a responsive group holds the head.
The next transfer copies the head. A transfer on the head, or after a failed copy of it, is never aborted by this rule, so it acts once per stall.

**Measured** with the tester's script on 4 loaded cores of one machine, one run each: the next step came after 264 s before the fix, and after 11 s with it.

**Cost.** The estimate takes the link for the replay's limit. If the updates are already spooled and `apply_update` is the limit, the copy can be the slower way.

**Tests.** `test_stalled_job_does_not_wait_for_a_long_replay` and `test_replay_is_abandoned_only_for_a_faster_copy`.

# A restarted rank was released from a Replica that it had not run

**Found by.** The model tester `release-check`.

**Symptom.** With `--restart-scope rank` and one Replica per stage, one rank crashed in the last steps of the second stage.
It then got `MemberReleased` before its last loop had ended, or waited for its sibling forever. In the first case only the
sibling ran the code after that loop, and `run` could exit with 0 and no warning. In an earlier stage, the job lost the group.
No saved step was lost.

**Cause.** The group healed to the stage's final step while the restarted rank was in its first Replica. The leader sent `Finish`
to all ranks, so the sibling ended its second loop and closed. That close is the group's `Leave`. The
[earlier fix](restarted-rank-released-its-sibling.md) handles only the closes of ranks that are behind.

**Fix.** The leader sends no `Finish` to a rank with both a later Replica and a higher final step than another. That rank stays in
its loop until the restarted one has caught up, so no close needs to be held or repeated to a new leader. A restart of the whole
group was rejected: it would change what the option restarts, and a launcher cannot restart the ranks of another machine.

**Regression.** The model tester `rank-check` found that the waiting sibling was released as an orphan if the restarted rank needed over
20 s between two Replicas. No group is now an orphan while closing groups wait for its launcher, which they do for 60 s.
After a stop, a rank that needs longer waits like any member that has missed the end, as the model tester `stop-check` showed. With a restart
of the service, 30 s sufficed for that.

**Test.** `test_rank_that_crashes_near_the_end_of_a_later_replica_ends_its_last_loop` in `tests/launcher/test_stage_ends.py`. It
replaces the expected failure of that name, which waited for the sibling's early loop end.

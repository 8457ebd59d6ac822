# A rank's stale Leave released the program's next Replica

**Found by.** The model tester `rerun-check`.

**Symptom.** Rank 1 was paused for 4 s in its close. Rank 0's next Replica raised `MemberReleased`, and the job hung.

**Cause.** Rank 1 missed its release, found the new leader, and repeated its `Leave` there.

**Fix.** A released leader records the process ids of its ranks. The program's next leader answers their Join with a Release.

**Rejected.** A closing rank that releases itself if the service names another leader. That misses a rank that joins
the next leader before its own close.

**Test.** `test_rank_that_missed_its_release_does_not_close_the_next_replica`.

# A rank's next Replica got the release of its previous one

**Found by.** The model helper `stage-ends`, in a review of [the repeated release](stale-leave-released-next-replica.md).

**Symptom.** Without a fault, rank 0 worked in its first Replica for longer than rank 1. Rank 1's second Replica raised
`MemberReleased` and exited with 0, and the job stalled for good.

**Cause.** Rank 1's second Replica joined the released leader. That leader listed its ranks only at its close, so the next
leader took the new process for one that had missed its release.

**Fix.** The leader lists its ranks at its first release. It omits those in a later Replica than the closing rank's.

**Tests.** `test_rank_opens_its_next_replica_while_its_leader_works_in_the_previous_one` and
`test_release_of_a_group_omits_the_next_replica_of_a_rank_that_has_left_by_itself`.

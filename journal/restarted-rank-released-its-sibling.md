# A restarted rank's earlier Replica released its healthy sibling

**Found by.** The model tester `final-record`.

**Symptom.** With `--restart-scope rank` and one Replica per stage, one rank crashed in the second stage. Its sibling raised
`MemberReleased` in mid-loop and exited with 0. A job of two groups stalled for good.

**Cause.** The restarted program repeated its first Replica, and the leader took that close for the whole group's.

**Fix.** A Join counts the Replicas that its program has closed. If another rank is in a later one, the leader releases only the
closing rank. If that is rank 0, the others find its next Replica as after a crash. Equal final steps identify the
same Replica of a program that skips finished stages.

**Tests.** `test_restarted_rank_closes_its_earlier_replicas_without_its_siblings` and the test after it in
`tests/launcher/test_stage_ends.py`, and `test_close_that_precedes_the_join_of_a_later_replica_releases_only_its_rank`.

# A spare displaced a vote that the recovery needed

**Found by.** A model tester, with pools in network namespaces.

**Symptom.** After a power loss, one of three machines stayed absent, and another failed its health check. With one spare the job resumed, and with two it needed a force.

**Cause.** The [wait of 8 s](left-disk-did-not-vote.md) for the cordoned disk's vote also delayed the other spare, without whose report that vote did not suffice. Both spares then started together, and the recovery saw two empty disks.

**Fix.** In a stall, the position of a connected voter stays vacant if the other positions can reach `min_replicas`. That includes the time after the recovery, since the first epoch may need the vote too. The reproduction resumes after 42 s, of which 30 s are the cold start's wait (one run).

**Cost.** That group starts only once the job trains. The reservation ends after 300 s, in case another group never starts, so a slower start and heal can still lose the vote. If the others cannot reach the minimum, the spare displaces the voter as before.

**Regression.** The model tester `tester-batch8` hung another group's restart beside running members. The reservation kept the spare idle for 120 s, where 3.6 s had sufficed. It now applies only while no member runs: that script takes 3.0 s, and the first one 41 s.

**Open.** The model tester `tester-final` found that a spare still displaces a needed vote while the service and one member keep running, as in 0.6.0. No reservation helped there even before it was narrowed, and no other fix was tried.
The expected failure is `test_spare_does_not_displace_a_vote_beside_a_running_member`.

**Test.** `test_position_of_a_voter_is_not_reserved_beside_running_members`. In `tests/pool/test_idle_spares.py`, `test_spare_does_not_displace_a_vote_that_the_recovery_needs` and `test_position_of_a_voter_is_reserved_only_while_the_others_may_suffice`.

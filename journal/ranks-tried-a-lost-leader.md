# Ranks tried a lost leader's address

**Found by.** It was a known issue.

**Symptom.** After the loss of rank 0's machine, the group's restarted ranks spent up to 5 s on its address.

**Cause.** The service redirected a rank to any leader with an open connection.

**Fix.** A rank names its launcher's round, and waits for the next leader if the present one is silent and of another round.

**Test.** `test_rank_of_a_later_start_waits_for_its_own_leader`.

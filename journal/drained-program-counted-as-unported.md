# A drained program counted as one without a Replica

**Found by.** A model fixer, in one loaded run of `test_launcher_that_missed_the_confirmation_of_a_drain_exits`.

**Symptom.** A launcher was paused before any status had shown its group as connected. After the group's drain it exited with 2, and claimed that the program had opened no Replica.

**Cause.** A drained Replica is neither open nor counted as closed.

**Fix.** A release also proves that the program has opened a Replica.

**Test.** `test_drained_program_has_opened_a_replica_although_no_status_showed_it`.

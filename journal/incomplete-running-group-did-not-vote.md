# A running group that lacked a rank did not vote

**Found by.** The simulator, with `--pool`.

**Symptom.** No service was active, and no standby took over, although the disks of enough groups were connected.

**Cause.** A leader reports only with all its ranks. Its launcher votes only while no rank runs, and restarted the group only on a status of an active service.

**Fix.** Rank 0 records in its program file that it has lost a rank. After `--silence-timeout` without an active service, its launcher stops the ranks and votes. Letting the standby's pool order that was rejected: a standby cannot tell a broken group from one that trains with a service beyond a partition. The takeover therefore takes over 30 s with the default timeout.

**Test.** `test_standby_takes_over_with_the_votes_of_incomplete_groups` and `test_launcher_votes_for_a_group_that_loses_a_rank_while_no_service_is_active`.

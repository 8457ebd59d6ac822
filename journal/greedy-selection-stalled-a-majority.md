# The selection of connected groups stalled a majority

**Found by.** A model tester.

**Symptom.** In a partition of 11 groups, a group of the minority still reached four of the six others. Those were
removed in turn for over 60 s.

**Cause.** The greedy selection began with that group, since it had the fewest failed links.

**Fix.** A selection below `min_replicas` is repeated from up to 8 groups that it omitted. An exact search would
take exponential time, so this remains a heuristic.

**Tests.** `test_majority_continues_beside_a_partly_connected_group`.

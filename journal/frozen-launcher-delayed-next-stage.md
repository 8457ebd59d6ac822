# A frozen launcher delayed the next stage

**Found by.** A model tester, who paused a machine in the first of two stages.

**Symptom.** The healthy groups waited `--close-timeout` for the frozen machine's group, so the next step took over 60 s.

**Cause.** A launcher's report that it runs a group lasted as long as its connection.

**Fix.** A launcher answers a status that shows one of its groups as silent or hung, at most every 5 s. The service drops a report after 30 s without that answer. Healthy groups cause no message. The tester's script now waits 26 s. The cost is that a machine which is frozen for over 30 s at the end of a run misses the code after its loop, where the others used to wait for up to 10 minutes.

**Test.** `test_group_of_a_frozen_launcher_is_not_expected_after_a_minute` and `test_group_of_a_running_launcher_stays_expected`.

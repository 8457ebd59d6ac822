# Late heartbeats were reported as a stall

**Found by.** A model tester, on 0.6.0, with 24 groups on saturated links of 20 Mbit/s.

**Symptom.** The service logged that only 5 groups were healthy, while 15 were all-reducing.

**Cause.** The failure detector removes no silent group while an all-reduce receives data, but the status counted such groups as absent.

**Fix.** While a responsive member's all-reduce receives data, every member with a session counts as healthy. If the heartbeats of all groups are late, the service has no such evidence, and still reports the stall.
The tester's run also had 100 other lines about stalls, whose kinds were not recorded. The fix was not run on saturated links.

**Test.** `test_late_heartbeats_are_a_stall_only_once_the_all_reduce_has_stopped`.

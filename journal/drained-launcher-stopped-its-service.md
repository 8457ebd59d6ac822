# A drained launcher stopped its service in an outage

**Found by.** A model tester. An exception for it had then been written into P6.

**Symptom.** The launcher of the service had no groups left, and all other machines were down for over 60 s. It exited with code 0, and the returning launchers had no service.

**Cause.** One timeout covered both groups that had left in order and groups that were lost.

**Fix.** While the run has not ended and a group is absent or silent, the launcher keeps its service, for at most `--connect-timeout` if that is set. A launcher whose own groups have failed keeps the 60 s, or a broken program would never end it. P6 has its original wording again. The cost is that the launcher stays until it is signalled if the other machines never return, as `serve` does.

**Test.** `test_drained_launcher_keeps_its_service_until_the_run_ends`.

# A launcher exited after a crash between two Replicas

**Found by.** The model tester `second-check`.

**Symptom.** With 10 s between two Replicas, the launcher exited with 8 and the others waited.

**Cause.** Nothing told it that other programs were still running, so it waited 3 s at most.

**Fix.** Launchers report their programs to the service. One with a failed group waits while a program of its run is
running. If all ranks have failed, they restart once, unless their run was stopped.

**Cost.** A failed final save is reported only once the other programs have exited, and is repeated once if all
failed. Programs without a launcher are not waited for.

**Test.** `test_launcher_of_the_service_waits_for_the_next_replica_of_its_peer` and
`test_only_group_is_restarted_between_two_replicas` in `tests/launcher/test_consecutive_runs.py`.

# A frozen group was not restarted after a service restart

**Found by.** The model tester `launcher`.

**Symptom.** No restart within 90 s, with `--silence-timeout 10`.

**Cause.** The new service lists the group as absent, and the launcher timed only silent groups.

**Fix.** It also times a group that was connected and is now absent. A program that has closed its Replica is
absent too, so the launcher restarts the group only if a rank has recorded an open Replica in its program file,
or still locks its data directory. The lock alone missed a program that passes its own `data_dir`.

**Test.** `test_group_that_froze_during_a_service_restart_is_restarted`,
`test_program_that_closed_its_replica_outlasts_a_service_restart`.

# A drained launcher stops its service during an outage of the other machines (open)

The model tester `fifth-operator` drained and replaced the group of the launcher with `--listen`, and killed all other launchers for 70 s.
The drained launcher exited with 0, and the returning ones waited for the service, against P5 and P6. 0.4.0 does the same. No step is lost.

`Launcher._serve_other_launchers` returns after `IDLE_SERVICE_SECONDS` without an active group, even if the run has not ended. No fix was
attempted. The same timeout ends that launcher when the others have exited for good, so its removal would keep their allocation running.

Workaround, tried on the tester's script after the exit: `epochfence serve --groups 3 --listen ADDRESS --data-dir DIRECTORY/service`, with that
launcher's address and directory. All three groups saved steps within 2 s, without a restart of their launchers.

Expected failure: `test_drained_launcher_keeps_its_service_until_the_run_ends`, in virtual time. Its control has an outage of 50 s.

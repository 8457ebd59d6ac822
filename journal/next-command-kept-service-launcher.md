# Consecutive commands deadlocked on the service's launcher

**Found by.** The model tester `launcher-check`.

**Symptom.** Each machine ran `run A && run B`, and machine 0 never started B.

**Cause.** Launcher 0 kept its service for any connected group, and B's groups, which needed machine 0, had connected
to it.

**Fix.** A launcher whose programs completed a run stops serving 3 s after a later run starts. One whose groups were
drained or left early serves on.

**Cost.** B's groups see one restart of the service.

**Test.** `test_service_launcher_exits_although_the_next_command_has_started_a_run` in
`tests/launcher/test_consecutive_runs.py`.

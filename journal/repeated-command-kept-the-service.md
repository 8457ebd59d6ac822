# Consecutive commands deadlocked after the service's machine rebooted

**Found by.** The model tester `rerun-check`.

**Symptom.** The machine repeated its first command, whose launcher then kept the service for the others. They waited
for that machine's second command.

**Cause.** A repeating Replica's release named no run, so its launcher took the current run for its own.

**Fix.** The release says that the Replica has repeated an earlier run. Once such a program has exited, its launcher
treats the current run as the next command's. It reads the close from the program's file, since a Replica without steps
can open and close between two statuses.

**Failed attempt.** Letting the release name the previous run still deadlocked in one of two runs. A tester suspected that
acknowledgements drop `left_run_number`. The missed close is the likelier cause: this fix also deadlocked until it was read from the file.

**Cost.** The service is down between the two commands, unless a standby takes over.

**Test.** `test_service_launcher_exits_after_it_has_repeated_an_earlier_command`.

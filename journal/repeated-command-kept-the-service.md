# Consecutive commands deadlocked after the service's machine rebooted

**Found by.** The model tester `rerun-check`.

**Symptom.** The machine repeated its first command, whose launcher then kept the service for the others. They waited
for that machine's second command.

**Cause.** A repeating Replica's release named no run, so its launcher took the current run for its own.

**Open. Drafted fix, not applied.** The release of an earlier command's Replica names the previous run.

**Cost.** The service is down between the two commands, unless a standby takes over.

**Test.** The expected failure `test_service_launcher_exits_after_it_has_repeated_an_earlier_command`.

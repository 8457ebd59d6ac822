# A returning machine ended its replacement

**Found by.** The model tester `launcher`.

**Symptom.** After a partition ended, the replacement's launcher exited with 4, and training stopped.

**Cause.** The rendezvous kept the launcher that connected last.

**Fix.** It keeps the one that started last, by the uptime that each reports. A launcher that arrives with an
old round never replaces one whose round is running. The refused launcher kills its ranks instead of draining
the group.

**Test.** `test_returning_launcher_yields_to_its_replacement`.

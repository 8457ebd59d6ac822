# `--launcher-count` was ignored without `--quorum`

**Found by.** The model tester `launcher`.

**Symptom.** Launcher 0 of 3 ran and stored all groups.

**Cause.** Without `--quorum`, the position was reset to that of a single launcher.

**Fix.** The combination is refused with exit code 2.

**Test.** `test_launcher_count_needs_a_quorum`.

# A failed final save gave exit code 0

**Found by.** The model tester `launcher-check`.

**Symptom.** A group raised directly after its loop, or after a restart of the service.

**Cause.** The launcher reported a failure only while the service listed the group as `finished`.

**Fix.** It remembers that state, and the program records the end of its loop. A failure after either gives 8, unless
a restart has healed.

**Test.** `test_exception_directly_after_the_loop_is_reported` in `tests/launcher/test_consecutive_runs.py`.

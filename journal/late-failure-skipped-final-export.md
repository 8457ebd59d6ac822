# A failure after the last step skipped the final export

**Found by.** The model tester `launcher-check`.

**Symptom.** A finished job exited with 8, and had only an older periodic export.

**Cause.** The launcher raised its error before the export.

**Fix.** It exports first.

**Cost.** None.

**Test.** `test_failure_after_the_close_is_reported_after_the_final_export` in
`tests/launcher/test_consecutive_runs.py`.

# A rollback waited for an export that a crashing group could not serve

**Found by.** The model tester `restore-check`.

**Symptom.** A job of one group had given up on a range of bad batches. Its launcher was restarted with `--export-dir`, and
`rollback --skip-batches` waited for that launcher's export until the launcher gave up again. Jobs of two and three groups finished the export.

**Cause.** A rollback waits for running exports, and this one's only source lived for about 50 ms per start.

**Open.** Abandoning the export would lose the only copy of the steps that the rollback discards, and an export that still
receives data is not silent. Waiting for a new step before the first export would leave a job that cannot advance without one.

**Test.** `test_rollback_of_a_crashing_group_starts`, an expected failure.

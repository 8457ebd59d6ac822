# A continuing job trained on skipped batches

- **Found:** The model tester `operator`.
- **Symptom:** A job that continued from an export trained on all 30 batches that a rollback had
  skipped ahead of the exported step.
- **Cause:** A batch position had no field for ranges above the highest consumed batch.
- **Fix:** The position, its text and the export carry them, and the first schedule skips them. The
  checker accepts them.
- **Cost:** An export with such ranges has format 4, so that an older reader refuses it instead of
  ignoring them.
- **Tests:** `tests/durability/test_batch_positions.py`, `tests/protocol/test_skipped_batches.py`.

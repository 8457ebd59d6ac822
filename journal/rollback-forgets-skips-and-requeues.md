# A rollback undid earlier skips and requeues

- **Found:** The model testers `operator` and `operator-tools`.
- **Symptom:** A second rollback to one checkpoint trained on the batches that the first had
  skipped. A requeued batch returned to the quarantine, and `--requeue-all` issued a quarantined
  batch inside `--skip-batches`. A repeated `--skip-batches` kept only its last range.
- **Cause:** The fork's schedule came from the restore point alone, and the skip ignored its
  quarantine. The option was single-valued.
- **Fix:** `create_fork_schedule` also takes the abandoned history's schedule, and the fork's schedule
  accumulates every requested range. The schedule's own ranges are not enough: they omit batches
  that were consumed at the first rollback's step, which a rollback to an earlier step would issue.
  A repeated option is refused, since rollbacks now accumulate.
- **Cost:** One field in the fork's schedule. A mistyped range cannot be taken back by another rollback.
- **Tests:** `tests/protocol/test_skipped_batches.py`,
  `tests/scenarios/rollback/skipped-batches-accumulate.txt`, `tests/cli/test_batch_commands.py`.

# A standby confirmed a requeue

- **Found:** The model tester `history`.
- **Symptom:** `batches --requeue` exited with 0 after the service had died, and the batch stayed
  quarantined.
- **Cause:** The command polled until the batch left the status, whose list is empty on a standby.
- **Fix:** Only a recovered service of the same job answers the list and the poll.
- **Cost:** `batches` exits with 4 if a recovery takes over 10 s.
- **Tests:** `tests/cli/test_batch_commands.py`.

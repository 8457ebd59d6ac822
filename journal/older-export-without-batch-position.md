# An export of an older checkpoint had no batch position

- **Found:** A documented limit.
- **Symptom:** After `export --allow-older`, `batch_position` raised if an epoch had started since
  the checkpoint.
- **Cause:** The disks keep only the last schedule, which starts after that step.
- **Fix:** Each schedule records the positions of the complete checkpoint and of the newest write.
  The commit record was not used, since it is sent in every step.
- **Cost:** Up to three positions in each epoch record and revision. Disks last written by 0.4.0
  have none.
- **Tests:** `tests/durability/test_batch_positions.py`.

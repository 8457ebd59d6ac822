# A running service changed a hard-linked backup

**Found by.** A model tester, on 0.6.0.

**Symptom.** A stopped job was backed up with `cp -al` while `serve` kept running. The resume changed the backup's log, and the restored job stalled.

**Cause.** The service's log and the incident file were checked for hard links only when they were opened.

**Fix.** Each append checks, and first replaces a linked file with a copy. The log is copied before SQLite closes it, since the close would otherwise write a checkpoint into the backup.

**Cost.** The log's check uses an existing `stat`. The first append after a backup copies the log.

**Test.** `test_open_log_leaves_a_hard_linked_backup_unchanged` and `test_file_that_a_backup_links_is_replaced`.

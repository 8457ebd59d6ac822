# A resume changed a backup made with `cp -al`

A model tester saw once that such a backup no longer resumed. Stripes with hard links were already left alone, but
record files and the service's log were overwritten in place, so the backup named steps whose data it lacked.

Both are now replaced by copies when they are opened with more than one link. A link made while the job runs is still no
backup. Test: `test_resume_does_not_change_a_backup_of_hard_links`.

## The backup makes the service's log count as a copy (open)

The model tester `tester-operator4` backed up a killed job of 0.6.0 with `cp -al`. With one of four groups absent, the resume stalled until `recover --force`. The manual's table said that such a backup counts as no copy, which holds only for the groups' directories.

**Cause.** The link changes the change time of `origin`, and the service then replaces the linked log with a new inode. Both are in the log's checksum.

**Rejected.** The service could use the modification time of a linked `origin`, and compare before it replaces the log. But in 7 of 10 trials of `rm -r service && cp -al backup service`, the old log had the original's directory inode, file inode, modification time and link count. It would win a tie, and could fork the job.
A directory as `origin`, which the groups use, needs a new format and a checksum that survives a crash during the log's replacement. It would not help the backup of an upgrade, and was not attempted.

**Test.** The expected failure `test_log_keeps_its_id_after_a_backup`.

# A resume changed a backup made with `cp -al`

A model tester saw once that such a backup no longer resumed. Stripes with hard links were already left alone, but
record files and the service's log were overwritten in place, so the backup named steps whose data it lacked.

Both are now replaced by copies when they are opened with more than one link. A link made while the job runs is still no
backup. Test: `test_resume_does_not_change_a_backup_of_hard_links`.

# A restored hard-link backup kept its job id

**Found by.** Two model testers.

**Symptom.** After `cp -al data backup` and a later `mv backup data`, the job saved other states under the same id and steps.

**Cause.** Hard links keep the inodes and times of all files, so the restore looked like `chown -R`.

**Fix.** The identity also has the inode of the directory `origin`. A new directory may reuse that number, so a marker with several links counts too. The key is optional, and older identities still match.

**Cost.** `chown -R` gives a new id beside a hard-link backup, and once if 0.6.0 has written the identity, since that case looks like the restore of the upgrade's backup.

**Test.** `tests/durability/test_copied_directories.py`.

# `export --data-dir` took an old copy for proof

The model tester `history-check` exported step 30 of 80 with no warning, from one backup and one group that had been down.
Unlike a recovery, the export did not allow for one old copy. It now does, so two of three directories always give the warning.
The test of removed groups has a higher minimum, so that its cases still differ. Test: `tests/durability/test_export_proof.py`.

One recent copy could also refute the last acknowledged step. As in a recovery, that now takes two disks.

A model that reviewed the changed tests found that a removed group's directory took the place of an absent one, which
suppressed the warning. Each group of the job must now be present (`test_one_directory_may_be_an_old_copy`).

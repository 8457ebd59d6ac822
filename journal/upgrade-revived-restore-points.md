# An upgrade revived restore points that 0.4.0 had deleted

The model tester `storage-check` resumed a job of 0.4.0 in which one group had missed the rotation of the restore points.
A recovery unites the groups' lists, less their `deleted_step`, which 0.4.0 did not record. The deleted points returned
without files, and a shrink waited for their copies.

A list without that field now counts the steps before its first point as deleted. New lists always store the field.
Test: `test_lists_without_a_deleted_step_revive_no_point`.

Open, as an expected failure of that test: a point that 0.4.0 deleted between two others, for lost chunks, still returns.
So do those of a late group if the newest list is empty. Dropping older lists in the recovery failed, since each group's
list is merged again afterwards. Ignoring them there was rejected, since they can name intact points.

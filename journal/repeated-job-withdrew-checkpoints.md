# Repeating a finished job withdrew its valid checkpoints

**Found by.** The model tester `uploads` (loss-11).

**Symptom.** A Trainer job had resumed from an upload once, and finished. Its command was repeated with one or all disks empty. All checkpoints but the last, including the best one, moved to `.epochfence-writes/*.replaced`.

**Cause.** The writer read the job's generation from the group's `membership` file, and used 0 without one. A group that heals to the final step enters no epoch, so it has none.
Every record of generation 1 then looked like the output of a history that a restored backup had abandoned.

**Fix.** The generation arrives with the job id, also in a heal (commit 07ff3726).

**Cost.** None on a step's path.

**Test.** `test_finished_job_that_is_repeated_from_its_upload_keeps_its_checkpoints`, which fails on 0.6.0. The reproduction passes, also with `--one-disk`.

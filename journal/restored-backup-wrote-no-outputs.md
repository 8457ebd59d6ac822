# A job from a restored backup wrote no checkpoint or model

**Found by.** The model tester `frameworks-check`.

**Symptom.** It exited with 0, and its output directory had no new file.

**Cause.** The records of the abandoned later steps have the same job id, so the writer took itself for a paused group.

**Fix.** A process joins at the job's newest step, so a record of a later step that is older than the join is abandoned, and protects nothing. A skipped write is logged.

**Cost.** Abandoned outputs are overwritten and rotated, as after a rollback. A record's age is its modification time: with a file server whose clock is ahead by more than the time between the runs, the write is still skipped.

**Test.** `test_restored_backup_replaces_the_outputs_of_abandoned_steps`.

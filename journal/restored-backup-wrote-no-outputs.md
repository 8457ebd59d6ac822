# A job from a restored backup wrote no checkpoint or model

**Found by.** The model tester `frameworks-check`.

**Symptom.** It exited with 0, and its output directory had no new file.

**Cause.** The records of the abandoned later steps have the same job id, so the writer took itself for a paused group.

**Fix.** A process joins at the job's newest step, so a record of a later step that is older than the join is abandoned, and protects nothing. A skipped write is logged.

**Cost.** Abandoned outputs are overwritten and rotated, as after a rollback. A record's age is its modification time: with a file server whose clock is ahead by more than the time between the runs, the write is still skipped.

**Test.** `test_restored_backup_replaces_the_outputs_of_abandoned_steps`.

## Its best checkpoint and its log were those of the abandoned run

**Found by.** The model tester `trainer-check`.

**Symptom.** Lightning's `best_model_path` had abandoned weights, under the backup's score or their own. The Trainer's `log_history` mixed both runs.

**Cause.** The state's score was kept although its file had been overwritten. A run without a step took the term on its disk for the service's, so later
records seemed to be of a running group. Log lines had only the job's id.

**Fix.** The retained copy is restored, or else the score is dropped with a warning. A process that has entered no epoch has no current term. Log lines have their step's term.

**Test.** `tests/frameworks/test_overwritten_outputs.py`.

## A directory that it did not write again kept an abandoned step's weights

**Found by.** A model tester.

**Symptom.** A callback had called `save_model` at step 2, and at step 7 of the abandoned run. The restored job ended with step 7's file.

**Cause.** Only the framework's checkpoint directory was restored. The others were spared, since the restored job may write to new ones.

**Fix.** All directories of the job are restored. The abandoned files, which may be the only copy of their step, stay in `.epochfence-writes/*.replaced`.

**Cost.** One copy of each restored output, until it is deleted by hand.

**Without a retained copy.** The backup's version then exists nowhere, so the abandoned files are only moved away. Records of version 4 list the files with
digests, so a file that the user has restored stays. Modification times were rejected, since `cp -r` changes them. The digest of 128 MiB took 25 to 28 ms
in three runs, beside 108 to 121 ms for its write and sync. An older record of a `save_model` names no file, so the job refuses to continue beside it.

**Limit.** A directory that only the abandoned run has used is named nowhere in the backup. The restored job withdraws its abandoned outputs once it writes there,
and otherwise can neither find it nor refuse.

**Test.** `test_restored_backup_restores_the_directory_of_a_callback`, and the test after it.

# Two ModelCheckpoint callbacks shared one file

**Found by.** The model tester `connectors`.

**Symptom.** The callback for the latest epoch deleted the other's best checkpoint.

**Cause.** Any name of this job counted as free, so that groups agree on it.

**Fix.** A name is taken if a callback refers to it, or if an earlier step wrote it.

**Test.** `test_repeated_names_get_version_suffixes`.

# Outputs in many directories leaked disk space and descriptors

**Found by.** The model tester `trainer-check`.

**Symptom.** With a `/` in a ModelCheckpoint's `filename`, each former best checkpoint stayed on disk. A `save_model` into a directory per step ended in EMFILE.

**Cause.** A retained copy expires in a later removal in its own directory, and none came. Each directory's lock stayed open.

**Fix.** Copies are retained in the callback's `dirpath`. A process locks its 32 most recently used directories.

**Cost.** Another job's write into an older directory is not refused.

**Test.** `test_former_best_checkpoints_in_subdirectories_expire`, `test_descriptor_count_does_not_grow_with_the_directories`.

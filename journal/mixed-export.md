# Files of two exports were loaded as one

**Found by.** The model tester `operator-tools`.

**Symptom.** After an interrupted copy, `convert` joined rank 0 of step 12 with rank 1 of step 3.

**Cause.** Each file was verified only against its own header.

**Fix.** Each is also compared with that of rank 0, if the directory has one.

**Test.** `test_files_of_two_exports_are_refused`.

# A damaged or archived export ended every launcher

**Found by.** The model testers `operator` and `launcher`.

**Symptom.** After the files of an old `step-N` were moved away, or a bit of its header flipped, each elected
launcher exited with 2: "holds exports of job unknown".

**Cause.** An unreadable header gave the job id "unknown", which was compared like a real one. The id was also read
without checking the header's checksum.

**Fix.** `find_export_info` verifies the header and returns None otherwise. Such a directory is neither another
job's, nor counted or deleted by the retention. A directory that was moved away whole is created again.

**Cost.** A damaged export stays until its user deletes it.

**Test.** `tests/healing/test_export_directory.py`, `test_damaged_export_is_neither_an_error_nor_deleted`.

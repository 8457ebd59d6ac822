# A standby used the previous job's directory

**Found by.** The model tester `launcher`.

**Symptom.** The second job in a working directory listed the first one's faults, and its standby did not take
over.

**Cause.** Without `--data-dir`, every job used `.epochfence/standby-N`.

**Fix.** The standby's directory is beside those of the members, in `.epochfence/HOST-PORT`.

**Test.** `test_standbys_of_two_jobs_have_separate_default_directories`.

# An interrupted resume from an upload repeated its recovery forever

**Found by.** A model tester. Release 0.6.0 has it too.

**Symptom.** After a kill during the index write of the resume's first epoch, the service recovered 400 times in 70 s, and no force helped.

**Cause.** The disks had only the proposal of that epoch. The recovery accepted them as a proof, and `needs_new_recovery` then called them empty.

**Fix.** The recovery is repeated only if the groups are no quorum, by the rule that starts an epoch. `has_no_disk` is unchanged, since it also decides whether a force uses the upload.

**Test.** `tests/scenarios/test_interrupted_resumes.py`.

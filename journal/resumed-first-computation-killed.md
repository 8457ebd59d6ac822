# A resumed job was killed in a first computation that had become slow

**Found by.** A model tester.

**Symptom.** A program that was changed to compile for over 90 s, ten times longer than before, was killed until its
doubled limit sufficed. 0.4.0 waited.

**Cause.** The groups' disks record the longest first computation, so that a hang after a power loss is bounded.
That time also bounded another program.

**Fix.** After a planned stop, which is a final commit or a checkpoint of the last saved step, the limit is that of
a new job until a process has computed. A hang of all groups there takes 30 minutes to detect. A resume after a
crash stays bounded.

**Tests.** `test_earlier_first_computations_bound_a_resume_only_after_a_crash`.

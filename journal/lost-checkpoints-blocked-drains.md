# The checkpoints of wiped disks blocked drains

**Found by.** A model tester. Release 0.6.0 listed them too, but its drains waited for no copies.

**Symptom.** After a second resume from an upload, `drain` failed with `0 of 3 verified copies` until newer checkpoints had evicted the entry.

**Cause.** The upload's epoch record carried the retained checkpoints of the lost disks. A service that had kept running kept its own list.

**Fix.** A resume from an upload keeps only the points that a remaining disk lists.

**Test.** `tests/scenarios/test_interrupted_resumes.py`, and a former expected failure in `tests/scenarios/test_known_recoveries.py`.

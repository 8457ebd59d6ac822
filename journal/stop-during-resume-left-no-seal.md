# A stop at the start of a resume left no seal

**Found by.** A model tester. Release 0.6.0 has it too.

**Symptom.** SIGTERM during the write that removes the seal left an unsealed store and no error. The next resume on empty disks needed a force.

**Cause.** The stop read the seal from the last known index, and ignored that write.

**Fix.** A seal counts only if no write without a seal was sent for its version. The stop then seals again, which also defeats a write that has timed out.
If the write carries a new epoch, the draining groups first enter that epoch, since an unresolved epoch cannot be sealed.

**Cost.** Such a stop may take one more step. If the write of the epoch fails, the groups leave at once, and the launcher logs the missing seal.

**Test.** `tests/scenarios/test_interrupted_resumes.py`.

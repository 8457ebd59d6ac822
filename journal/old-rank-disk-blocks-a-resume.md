# An old disk of one rank blocks a resume

**Found by.** The simulator, seed 1095997 at f39ee6f. A model tester showed it on real processes, with five groups and old disks of rank 1 in two of them.

**Symptom.** All groups ran, and the job stalled with `step 1 may have been saved, but the epoch's groups lack parts of its update`.
The reason named no command that ends it.

**Cause.** In an epoch of two groups, only group 0 acknowledged the step before a power loss. Its rank 1 then returned with an old copy of its disk,
which lacked the only copy of that rank's update. Group 1 has restarted, so [it does not refute the step alone](old-disk-dropped-a-saved-step.md).
An empty rank disk is the second refutation, but no report shows that a rank's disk is old.

**Rejected.** A fetch without progress is no evidence, since a failed link or a slow disk also causes it. Nor is the absence of the update's own stripe:
a checkpoint of that step replaces it on an intact disk, and exactly then the step was saved.
A first version also counted a disk without any stripe. An invariant showed in the pool's seeds that a spare has such a disk, and the machine that it replaces may be intact.

**Fix.** Each rank's `Join` has the highest step of any stripe on its disk. A leader that has not been a member sets `Report.has_old_rank` if its group was a holder
of the acknowledged step, and a rank's disk ends before that step. `is_update_refuted` counts that group like one with an empty rank. The thresholds are unchanged:
a refuting group is needed, and three lacking groups or all holders. Had the step been saved, each of those would be a damaged disk, which is more than P7 tolerates.
Even then the step stays adopted, and is dropped only if its update cannot be fetched. The retention can also prune an intact disk, as pool seed 5 showed, but only once every member has synced a commit of that step or a later one. The step is then no claim.
The simulator requires that the flag concerns an adopted step only in a group with an injected loss.

**Open.** A stripe whose header is intact and whose chunks are corrupt still needs a force. So do a rank's disk that names the job but has no stripe, and an old rank of a group that has entered a later epoch before a second power loss. All three have expected failures.
In the last case, the disk must become old in the second power loss, before another group has fetched the update. The job resumed in each tried schedule in which it was old before that epoch.

**Tests.** `tests/scenarios/test_incomplete_updates.py`, which also has the cases that must keep the step, and `test_job_resumes_beside_two_damaged_rank_disks`. Both had expected failures.

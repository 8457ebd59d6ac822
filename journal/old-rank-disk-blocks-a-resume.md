# An old disk of one rank blocks a resume (open)

**Found by.** The simulator, seed 1095997 at f39ee6f. It still fails, since the simulator has no exemption for it.

**Symptom.** All groups ran, and the job stalled with `step 1 may have been saved, but the epoch's groups lack parts of its update`.
The reason named no command that ends it.

**Cause.** In an epoch of two groups, only group 0 acknowledged the step before a power loss. Its rank 1 then returned with an old copy of its disk,
which lacked the only copy of that rank's update. Group 1 has restarted, so [it does not refute the step alone](old-disk-dropped-a-saved-step.md).
An empty rank disk is the second refutation, but no report shows that a rank's disk is old.

**Why it stays.** The service sees only a fetch without progress, which a failed link or a slow disk also causes. Dropping the step on that evidence
would lose a saved one whenever group 1 has the old disk. A safe fix has each rank report whether it stores the update that its leader acknowledged.
That changes the protocol and the rules that drop a step, and was not attempted.

**Changed.** The reason names `recover --force` also if no group is absent. That command ends the stall, and here keeps every saved step.

**Tests.** `tests/scenarios/test_incomplete_updates.py` has the expected failure, its control with an empty disk, and the test of the reason.

# A recovery refused the groups that it waited for

**Found by.** The simulator, seeds 1056012 and 1059831 at d65e36f.

**Symptom.** After a shrink that had saved no step, the stall reason named removed groups. They ran with empty disks, and were refused as outside the job.

**Cause.** The proof also applies the previous configuration, but the check of a group's index knew only the newest epoch and its proposals.

**Fix.** The check includes the epoch's predecessors until it has saved a step. No proof changed.
The model tester `force-check` then showed that launchers did not start those groups, since the status had its own limit. Both now use `count_proof_groups`.

**Test.** `tests/scenarios/resize/empty-removed-groups-complete-the-proof.txt`.

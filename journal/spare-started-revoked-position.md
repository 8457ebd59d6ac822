# A spare started a position that was revoked

**Found by.** Model testers, with pools in network namespaces. It is `pool/spare-starts-revoked-position`.

**Symptom.** After a power loss, a machine logged "is a spare" and then started rank 0 on its old disk. It displaced the machine with the newest disk, and the job stalled.

**Cause.** One task selected the first groups, awaited a status, and started them. Another task changed the position in between.

**Fix.** `PoolLauncher._follow_pool` alone executes assignments and starts groups, with no `await` between a selection and its start. See [the design](one-loop-in-the-pool-launcher.md).

**Test.** `test_initial_selection_of_a_pool_commits_to_no_position`. The reproduction resumes after 3.3 s.

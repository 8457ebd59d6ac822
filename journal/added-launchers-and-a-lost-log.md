# After a growth, a service without its log and the added launchers waited for each other

The model tester `fifth-operator` grew a job from 3 to 5 groups, killed all processes, emptied the disks of the service and of groups 3 and 4,
and repeated all commands. The service waited for groups 3 and 4, whose launchers waited "for the service to learn of a resize". 0.4.0 stalls too.

A launcher starts no empty group at or above the status's `waiting_group_limit`. That covered the service's `--groups` and the earlier and
proposed configurations of a proof, but not the newest reported epoch. `count_proof_groups` now includes it. The service already accepted these
groups, so no admission rule and no proof changes. The tester's script resumes in 3 s.

Test: `tests/scenarios/resize/empty-added-groups-complete-the-proof.txt`.

Still open, and reproduced on real processes by the model that fixed this: a launcher of the whole job starts only stored groups and those below
`group_limit`. It stalls in the same way, and resumes with `--groups 5`. No fix was attempted: `waiting_group_limit` also counts groups that a
shrink has released, which that launcher must not start.

Expected failure: `test_launcher_of_the_whole_job_starts_the_empty_groups_that_a_recovery_needs`.

# A group that is lost just after a move stalls the job

Open. The model tester `copy-check` copied all five directories of a job, let the service recover, and lost one machine during the replay.
The job stalled until `recover --force`, which kept the saved step. It continued before [copies were detected](file-level-restores-lost-steps.md).

**Cause.** Copies confirm an epoch only if all groups sync its proposal. `_find_missing_sync` ignores that all of them had reported.

**Failed attempt.** Counting the copies once all groups have reported copies in this term ends the stall, but forks the history in the simulator.
The group that did not sync has no record of the new epoch. With three of the five original directories, which are no quorum alone
at `min_replicas=4`, it lets another service start a second epoch 2. Reports therefore cannot replace syncs.

**Tests.** In `tests/scenarios/test_copied_disks.py`, `test_job_survives_the_loss_of_a_group_before_its_first_new_epoch` is the expected failure,
and `test_group_that_returns_to_the_originals_of_a_moved_job_forks_no_history` fails with the attempt.

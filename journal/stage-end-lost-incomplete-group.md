# The end of a stage ended the launchers of an incomplete group

**Found by.** Model testers, under random faults. It is `records/pool-stage-end-loses-machines`.

**Symptom.** A group lacked a machine when a stage ended. The job stalled for 63 s, and its other launcher exited although the program had another stage.

**Cause.** A launcher ignored the end of its round in a finished run, so the closing groups waited for a rank without a leader. It then stopped that group for good. The test found a third cause: ranks that a sibling's drain had released counted as successful if the run ended within the next status.

**Fix.** Ranks that have not reached the job obey the end of their round. A group that is stopped as late counts as having missed the run, so its launcher waits while other programs run, and restarts it for the next one. The first attempt obeyed only a sibling's restart and not its stop, and still stalled for 61 s. The reproduction now stalls for 6 s.

**Test.** `test_group_that_lacks_a_launcher_at_the_end_of_a_stage_joins_the_next`.

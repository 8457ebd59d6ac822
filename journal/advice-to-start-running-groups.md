# A stall's advice was to start groups that already ran

**Found by.** A model tester that reran the earlier reproductions on 0.6.0.

**Symptom.** The machine of the service and one group was restored from a backup. All groups ran, and the status said `Start the named groups with their data directories`. The prompt of the force warned of `groups outside this service's --groups`, of which the job had none.

**Cause.** The advice depended only on the stall's kind. The prompt's text for no absent group was written for a new job.

**Fix.** That reason has its own advice: the service with the log, the current directories, or the force. The prompt names `disks that no running group uses`. The advice for an old log's `cannot be rebuilt`, for a standby with an abandoned log and for an unreachable store now has the remedies of the known issues. The stalls themselves are unchanged.

**Test.** `test_running_groups_without_the_log_are_not_told_to_start`.

# An export of a lost step delayed a rollback

**Found by** the model tester `rollback-check`. With a periodic export, the rollback of a job that stalled with `cannot be rebuilt` took 52 s instead of 1 s.

**Cause.** A rollback waits for each running export, and this one ends only by its timeout.

**Fix.** The rollback does not wait for an export of the head if no group holds it, all groups respond, and a learner has found parts of it on no source for 10 s.
The status names the awaited export's step, and the launcher that writes the periodic exports. It does not name the host of a manual export.

**Rejected.** Any export without progress could be abandoned after 10 s. But an absent group may return with the data, and that export would then be
the only copy of the discarded steps. In that case the export's own timeout, 60 s by default, remains its deadline.

**Tests.** `test_rollback_of_a_job_with_missing_data_starts` and `test_rollback_waits_for_an_export_whose_data_an_absent_group_may_have`. Only the simulator has run this fix.

# A restart readmitted a group that had failed the audit

**Found by** a model tester (wrong-2, K8). After one restart of the service, about 157 of 200 saved steps had the faulty group's gradients.

**Cause.** The verdict was only in the memory of a term. A restart of the group's launcher ended it too, by design, and nothing checked the group before the next periodic audit.

**Fix.** Each epoch record has the verdicts, and a recovery adopts those of its epoch. A group's first contribution after any admission is audited:
`Schedule.admission_audits` has that step, and later schedules carry it over until it is saved. That also covers a verdict that no epoch has recorded yet, because the job is stalled.
Since a readmission is now checked, `uncordon` ends the verdicts of groups that are not connected. A stall names the groups that a verdict keeps out, instead of listing them as starting.

**Rejected.** A verdict that outlasts the launcher would need another command for a repaired machine with a fixed index. The audit of the first contribution gives the restart of the launcher that role.
A machine that is wrong only now and then can pass it, as it passes most periodic audits.

**Cost.** With `--audit-interval`, one step per admission takes one more batch time. Other jobs do no more work.

**Tests.** `tests/scenarios/test_audit.py`, of which the new cases failed without the fix.

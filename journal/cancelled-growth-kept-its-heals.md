# A cancelled growth kept its heals

**Found by.** The simulator, seed 1251501 at 65aaa27.

**Symptom.** Two transfers of absent groups stayed open, and [delayed a later resize](short-iterations-extended-the-hold.md). The members
kept the checkpoints of those transfers, and a longer log.

**Cause.** `advance_transfers` visited only the groups of the job and of a pending resize. So the snapshot lease of a group that a cancelled growth
would have added never expired. If a new term restored its transfer from the log and the group stayed absent, only an epoch change ended that transfer.

**Fix.** The timeouts apply to every group. One outside the job still gets no new transfer.

**Test.** Both cases of `tests/scenarios/test_cancelled_growth.py` fail without the fix. The seed now has another fault schedule.

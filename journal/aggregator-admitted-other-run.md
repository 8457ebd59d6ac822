# An aggregator admitted a member of another run

**Found by.** The model tester `review` (guard-1). A member with an empty directory and another run id joined through an aggregator's port, and its gradients were saved.

**Cause.** The aggregator's handshake had the job id, but no run id.

**Fix.** The leader sends its aggregator the run id of its epoch record, and again when that changes. A refused leader or launcher connects directly, as before.
A group's aggregator needs nothing: the leader checks the job id and the start id in each `Join`.

**Test.** `tests/aggregator/test_foreign_runs.py` failed without the fix.
